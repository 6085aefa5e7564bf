package worker

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"harborline/internal/base/await"
)

// Profile writes a CPU profile of the process for as long as a function runs.
func Profile(path string, during func()) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return errors.Join(err, file.Close())
	}
	during()
	pprof.StopCPUProfile()
	return file.Close()
}

// profile writes one CPU profile each of set-up, the load and the checks.
func (w *worker) profile(ctx context.Context) error {
	dir, name := filepath.Split(w.Profile)
	for _, part := range []struct {
		prefix string
		until  time.Duration
	}{{"setup-", 0}, {"", w.Workload.Duration.Duration()}, {"check-", math.MaxInt64}} {
		if w.now() >= part.until || ctx.Err() != nil {
			continue
		}
		err := Profile(filepath.Join(dir, part.prefix+name), func() {
			for w.now() < part.until && ctx.Err() == nil {
				_ = await.Sleep(ctx, min(part.until-w.now(), StatusEvery)) // the loop ends with ctx
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
