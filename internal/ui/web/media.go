package web

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"time"

	"harborline/client"
	"harborline/internal/content/filetext"
)

// recording is a version that a player may ask for ranges of. The peer is asked each time, so an erasure or a removal ends it.
type recording struct {
	readRequest
	size int64
}

// offerRecording refuses text, which a player might take for a list of addresses to fetch.
func (s *Server) offerRecording(ctx context.Context, req readRequest) (ticket, error) {
	req.Offset = 0
	content, err := s.openWhole(ctx, req)
	if err != nil {
		return ticket{}, err
	}
	defer content.Close()
	if _, gap, err := filetext.Load(content, min(content.Size, 1024)); err != nil {
		return ticket{}, err
	} else if gap == "" {
		return ticket{}, client.Errorf(client.CodeInvalid, "this is not a recording")
	}
	secret := rand.Text()
	s.recordings.Add(secret, recording{req, content.Size})
	return ticket{secret}, nil
}

func (s *Server) play(w http.ResponseWriter, r *http.Request) {
	found, ok := s.recordings.Get(r.PathValue("ticket"))
	if !ok {
		fail(w, errUnauthorized())
		return
	}
	p := &playing{recording: found, open: func(req readRequest) (*client.Content, error) { return s.openWhole(r.Context(), req) }}
	defer p.close()
	w.Header().Set("Content-Type", client.ContentBinary) // A player goes by the bytes.
	w.Header().Set("Content-Security-Policy", filePolicy)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(p, 0, found.size))
}

// playing reads a recording through one stream, for as long as it is read in order.
type playing struct {
	recording
	open    func(readRequest) (*client.Content, error)
	content *client.Content
}

func (p *playing) ReadAt(into []byte, offset int64) (n int, err error) {
	if p.content == nil || offset != p.Offset {
		p.close()
		p.Offset = offset
		if p.content, err = p.open(p.readRequest); err != nil {
			return 0, err
		}
	}
	n, err = io.ReadFull(p.content, into)
	p.Offset += int64(n)
	return n, err
}

func (p *playing) close() {
	if p.content != nil {
		_ = p.content.Close()
	}
}
