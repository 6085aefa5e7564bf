package web

import (
	"archive/zip"
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"path"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

type moveTreeRequest struct {
	moveRequest
	// Base is the version of the disclosure that the user confirmed.
	Base string `json:"base"`
}

// treeOperations are those on a whole folder of a scope.
func (s *Server) treeOperations() Operations {
	return Operations{
		"tree/move": call(func(ctx context.Context, r moveTreeRequest) (client.TreeWritten, error) {
			opts := consenting(r.Consent)
			opts.Base = r.Base
			return s.peer.MoveTree(ctx, r.From, r.To, opts)
		}),
		"tree/delete": call(func(ctx context.Context, at client.Doc) (client.TreeWritten, error) {
			return s.peer.RemoveTree(ctx, at, local())
		}),
		"tree/copy":     call(s.copy),
		"tree/download": call(s.offerTree),
	}
}

type copyRequest struct {
	From client.Selection `json:"from"`
	To   client.Doc       `json:"to"`
	Base string           `json:"base"`
	client.Consent
}

func (s *Server) copy(ctx context.Context, r copyRequest) (client.Imported, error) {
	opts := consenting(r.Consent)
	opts.Base = r.Base
	copied, err := s.peer.Copy(ctx, r.From, r.To, opts)
	if len(copied.LeftOut) > 0 { // The page says so.
		err = nil
	}
	return copied, err
}

type treeTicket struct {
	ticket
	// LeftOut counts a repository's own files, which can make it run a program.
	LeftOut int `json:"left_out"`
}

// offerTree issues the ticket for a zip archive of a folder, as it is now.
func (s *Server) offerTree(ctx context.Context, at client.Doc) (treeTicket, error) {
	prefix := strings.TrimSuffix(at.Path, "/") + "/"
	docs, err := s.peer.List(ctx, at.Scope, client.ListOptions{Prefix: prefix, SetAside: true, Undecided: true})
	if err != nil {
		return treeTicket{}, err
	}
	for _, doc := range docs {
		if len(doc.Disputed) > 0 {
			return treeTicket{}, client.Errorf(client.CodeConflict, "the text of %s is disputed, so a writer must first accept or decline the change", doc.Path)
		}
	}
	docs = slices.DeleteFunc(docs, func(d client.Document) bool { return d.OnlySetAside })
	files, leftOut := foldersync.ExportNames(docs, func(path string) string { return strings.TrimPrefix(path, prefix) })
	if len(files) == 0 {
		return treeTicket{}, client.Errorf(client.CodeNotFound, "the folder has nothing to download")
	}
	name := path.Base(prefix)
	return treeTicket{ticket{s.downloads.issue(offer{name + ".zip", func(ctx context.Context) (*client.Content, error) {
		r, w := io.Pipe()
		go func() { w.CloseWithError(s.writeArchive(ctx, w, name, files)) }()
		stream := bufio.NewReaderSize(r, client.HandoutStart)
		start, _ := stream.Peek(client.HandoutStart) // A pipe fails again at the next read.
		if err := s.peer.NoteHandout(ctx, client.Handout{Doc: client.Doc{Scope: at.Scope}, Start: start}); err != nil {
			return nil, cmp.Or(err, r.Close())
		}
		return &client.Content{ReadCloser: struct {
			io.Reader
			io.Closer
		}{stream, r}, Size: unknownSize}, nil
	}})}, len(leftOut)}, nil
}

// salt returns an extra field of random bytes, which readers of archives skip.
// The guard's sum of the archive's start then confirms no guess at a document in it that is later erased.
func salt() []byte {
	random := rand.Text()
	return append([]byte{'h', 'l', byte(len(random)), 0}, random...)
}

func (s *Server) writeArchive(ctx context.Context, w io.Writer, top string, files []foldersync.Export) error {
	archive, extra := zip.NewWriter(w), salt()
	for _, file := range files {
		content, err := s.peer.Download(ctx, client.Doc{Scope: file.Scope, Resource: file.Resource}, file.Version)
		if err != nil {
			return err
		}
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: top + "/" + file.Name, Modified: file.Time.UTC(), Extra: extra})
		if extra = nil; err == nil {
			_, err = io.Copy(entry, content)
		}
		if _ = content.Close(); err != nil { // it was only read
			return err
		}
	}
	return archive.Close()
}
