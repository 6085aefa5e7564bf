package audience

import (
	"bytes"
	"context"
	"io"

	"harborline/internal/base/memshare"
	"harborline/internal/base/spool"
)

// readWhole returns all of some content, or nil if that is over maxExamined, and a reader of the same content.
// Large files take turns at the memory. One that a caller is still sending waits in a spool, so that it keeps no other from its turn.
func readWhole(ctx context.Context, content io.Reader, use memshare.Use) (file []byte, again io.Reader, _ error) {
	start := bytes.NewBuffer([]byte{})
	n, err := start.ReadFrom(io.LimitReader(content, smallFile))
	if err != nil || n < smallFile {
		return start.Bytes(), start, err
	}
	if use == memshare.Whole && memshare.InRequest(ctx) {
		var spooled int64
		if content, spooled, err = spoolUpTo(ctx, content, maxExamined+1-n); err != nil || n+spooled > maxExamined {
			return nil, io.MultiReader(start, content), err
		}
	}
	if err = memshare.Take(ctx, use, maxExamined); err == nil {
		_, err = start.ReadFrom(io.LimitReader(content, maxExamined+1-n))
	}
	if start.Len() <= maxExamined {
		file = start.Bytes()
	}
	return file, io.MultiReader(start, content), err
}

// spoolUpTo reads ahead into a spool that lasts as long as ctx. Where there is no place for one, as on a phone, it reads nothing.
func spoolUpTo(ctx context.Context, content io.Reader, most int64) (again io.Reader, spooled int64, _ error) {
	waiting, err := spool.New("")
	if err != nil {
		return content, 0, nil //nolint:nilerr // The content then waits in memory.
	}
	context.AfterFunc(ctx, func() { _ = waiting.Close() })
	if spooled, err = io.Copy(waiting, io.LimitReader(content, most)); err != nil {
		return content, spooled, err
	}
	replay, err := waiting.Replay()
	return io.MultiReader(replay, content), spooled, err
}
