// Package readpublic reads a public document from a host as an outsider. It trusts
// only the document's ID: the manifest is checked against that, and every blob
// against the manifest.
package readpublic

import (
	"errors"
	"fmt"
	"io"

	"harborline/internal/content/document"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Errors that callers tell apart.
var (
	// ErrAbsent is a host's one refusal: it lacks the document, may not show it, is behind or is busy.
	ErrAbsent = errors.New("the host does not serve that document")
	// ErrChanged means that a new version came during the read.
	ErrChanged = errors.New("the document changed while it was being read")
)

// Edition is a verified version of a public document, and the connection that it came by.
type Edition struct {
	document.Publication

	port     *gate.Port
	question protocol.ReadPublic
	reader   *document.Reader
	blobs    map[item.BlobID][]byte
}

// Ask returns the version that a host has. have is a version seen before, or
// zero. The caller bounds the time that it takes, by closing the port.
func Ask(port *gate.Port, resource item.ResourceID, have item.ID) (*Edition, error) {
	e := &Edition{port: port, question: protocol.ReadPublic{Resource: resource, Have: have}}
	var err error
	if e.Publication, err = e.ask(); err != nil {
		return nil, err
	}
	e.reader = e.NewReader(source{e})
	return e, nil
}

// Read streams the content. It never returns a byte that the publisher did not sign.
func (e *Edition) Read(p []byte) (int, error) { return e.reader.Read(p) }

// Seek moves to where the next Read begins.
func (e *Edition) Seek(offset int64, whence int) (int64, error) { return e.reader.Seek(offset, whence) }

func (e *Edition) ask() (document.Publication, error) {
	e.question.Request++
	e.port.Offer(0, &e.question)
	if err := e.port.Flush(); err != nil {
		return document.Publication{}, err
	}
	for {
		frame, err := e.port.ReadFrame()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF // it must not pass for the end of the content
		}
		if err != nil {
			return document.Publication{}, err
		}
		_, m, err := protocol.Decode(frame)
		if err != nil {
			return document.Publication{}, err
		}
		switch m := m.(type) {
		case *protocol.Absent:
			return document.Publication{}, ErrAbsent
		case *protocol.RawPublic:
			e.blobs = make(map[item.BlobID][]byte, len(m.Blobs))
			for _, blob := range m.Blobs {
				e.blobs[item.HashBlob(blob)] = blob
			}
			return document.VerifyProof(e.question.Resource, m.Proof)
		}
	}
}

type source struct{ *Edition }

// Blob asks for more, from where the reader is, when the last answer is used up.
func (s source) Blob(ref *document.Ref) ([]byte, error) {
	if blob, ok := s.blobs[ref.Hash]; ok {
		return blob, nil
	}
	offset, err := s.reader.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	s.question.Content, s.question.Offset = true, uint64(offset)
	now, err := s.ask()
	if err != nil {
		return nil, err
	}
	if now.Digest != s.Digest {
		return nil, ErrChanged
	}
	if blob, ok := s.blobs[ref.Hash]; ok {
		return blob, nil
	}
	return nil, fmt.Errorf("%w: the host sent other bytes than were published", document.ErrInvalid)
}
