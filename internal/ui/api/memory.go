package api

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"harborline/internal/base/memshare"
)

// admit waits for the buffers that the request's body needs.
func (c *call) admit() error {
	if c.r.ContentLength < 0 || c.r.ContentLength > smallBody {
		c.r.Body = pausableBody{c.r.Body, c}
	}
	if c.r.ContentLength >= 0 {
		return c.takeBuffers(c.r.ContentLength)
	} else if memshare.TryTake(c.ctx, memshare.Buffers, streamBuffers) {
		return nil
	}
	// A stream may turn out to be small, and then need not wait.
	start, err := io.ReadAll(io.LimitReader(c.r.Body, smallBody+1))
	if err != nil {
		return err
	} else if len(start) <= smallBody {
		c.r.Body, c.r.ContentLength = io.NopCloser(bytes.NewReader(start)), int64(len(start))
		return nil
	}
	c.r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), c.r.Body))
	return c.take(memshare.Buffers, streamBuffers)
}

// takeBuffers waits for those that carry content of some size, in or out.
func (c *call) takeBuffers(size int64) error {
	if size <= smallBody {
		return nil
	}
	return c.take(memshare.Buffers, min(size, streamBuffers/bodyCopies)*bodyCopies)
}

func (c *call) take(use memshare.Use, n int64) error {
	err := memshare.Take(c.ctx, use, n)
	if err != nil && c.ctx.Err() == nil {
		_, _ = io.Copy(io.Discard, c.r.Body) // A caller that is still sending would miss the answer.
	}
	return err
}

// awaitCaller runs a read or a write that another request may end, if the caller has paused.
func (c *call) awaitCaller(setDeadline func(*http.ResponseController, time.Time) error, transfer func() (int, error)) (int, error) {
	return memshare.AwaitCaller(c.ctx, func() { _ = setDeadline(http.NewResponseController(c.w), time.Now()) }, transfer) // Without a deadline it ends when it goes on.
}

type pausableBody struct {
	io.ReadCloser
	call *call
}

func (b pausableBody) Read(p []byte) (int, error) {
	return b.call.awaitCaller((*http.ResponseController).SetReadDeadline, func() (int, error) { return b.ReadCloser.Read(p) })
}

type pausableAnswer struct {
	http.ResponseWriter
	call *call
}

func (a pausableAnswer) Write(p []byte) (int, error) {
	return a.call.awaitCaller((*http.ResponseController).SetWriteDeadline, func() (int, error) { return a.ResponseWriter.Write(p) })
}
