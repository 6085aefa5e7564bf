package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// rsync copies the blobs of the cold sync as files, with no encryption and one sync at the end.
func (r run) rsync(ctx context.Context, part *Part) error {
	from, to := filepath.Join(r.Dir, "rsync", "from"), filepath.Join(r.Dir, "rsync", "to")
	each := func(root string, do func(file string, blob []byte) error) error {
		var data source
		for i := range r.Blobs {
			if i%r.PerDocument == 0 {
				data = newSource(r.Seed, "archive", i/r.PerDocument)
			}
			if err := do(filepath.Join(root, fmt.Sprintf("d%05d", i/r.PerDocument), fmt.Sprint(i)), data.blob()); err != nil {
				return err
			}
		}
		return nil
	}
	r.step("rsync: writing the files")
	if err := each(from, writeFile); err != nil {
		return err
	}
	if err := command(ctx, "sync", "-f", from); err != nil {
		return err
	}
	start := time.Now()
	if err := command(ctx, "rsync", "-a", from+"/", to); err != nil {
		return err
	}
	if err := command(ctx, "sync", "-f", to); err != nil {
		return err
	}
	part.add("cold copy", float64(r.Blobs)/time.Since(start).Seconds(), "blobs/s")
	return each(to, func(file string, blob []byte) error {
		got, err := os.ReadFile(file)
		if err == nil && !bytes.Equal(got, blob) {
			err = fmt.Errorf("%s has the wrong content", file)
		}
		return err
	})
}

func writeFile(file string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	return os.WriteFile(file, content, 0o600)
}

func command(ctx context.Context, name string, args ...string) error {
	if out, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}
