package api

import (
	"bytes"
	"io"
	"iter"
	"net/http"
	"strconv"

	"harborline/client"
	"harborline/internal/ui/apijson"
)

// getEach is get for a list whose entries are made one at a time. Only its first heldList bytes are in memory together.
// Until then a failure is answered as any other. Afterwards it leaves the list unclosed, so that nobody takes that for whole.
func getEach[Entry any](path, summary string, params []param, answer func(*call) (iter.Seq[Entry], error)) route {
	r := get[[]Entry](path, summary, params, nil)
	r.handle = func(c *call) error {
		entries, err := answer(c)
		if err != nil {
			return err
		}
		c.w.Header().Set("Content-Type", client.ContentJSON)
		out := &longAnswer{to: pausableAnswer{c.w, c}}
		err = apijson.WriteList(out, func(yield func(Entry, error) bool) {
			for entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
			if err := c.unsure(); err != nil {
				yield(*new(Entry), err)
			}
		})
		if out.begun {
			return nil
		} else if err == nil {
			c.w.Header().Set("Content-Length", strconv.Itoa(out.held.Len()))
			c.w.WriteHeader(http.StatusOK)
			_, _ = out.held.WriteTo(out.to) // fails only if the caller has gone
		}
		return err
	}
	return r
}

// longAnswer holds an answer back until it is longer than heldList.
type longAnswer struct {
	to    io.Writer
	held  bytes.Buffer
	begun bool
}

func (a *longAnswer) Write(p []byte) (int, error) {
	if a.held.Write(p); !a.begun && a.held.Len() <= heldList {
		return len(p), nil
	}
	a.begun = true
	_, err := a.held.WriteTo(a.to)
	return len(p), err
}
