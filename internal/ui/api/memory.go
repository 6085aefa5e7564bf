package api

import (
	"io"

	"harborline/internal/base/memshare"
)

// admit waits for the buffers that the request's body needs.
func (c *call) admit() error {
	if c.r.ContentLength < 0 {
		return c.take(memshare.Buffers, streamBuffers)
	}
	return c.takeBuffers(c.r.ContentLength)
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
