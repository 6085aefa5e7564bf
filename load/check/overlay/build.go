package overlay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Build runs go build in root, with some files changed. What that compiles can reach half a gigabyte
// and is of no use to any other build, so it goes into a cache that is thrown away.
func Build(ctx context.Context, root string, changed map[string]string, args ...string) (err error) {
	dir, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	file, err := write(changed, dir)
	if err != nil {
		return err
	}
	cache := filepath.Join(dir, "cache")
	if err := borrowCache(ctx, cache); err != nil {
		return fmt.Errorf("linking to Go's build cache: %w", err)
	}
	return goBuild(ctx, root, append([]string{"-overlay", file}, args...), "GOCACHE="+cache)
}

// Prepare compiles the unchanged source into Go's own cache, so that a [Build] with the same flags compiles only what differs.
func Prepare(ctx context.Context, root string, args ...string) error {
	return goBuild(ctx, root, append([]string{"-o", os.DevNull}, args...))
}

func goBuild(ctx context.Context, root string, args []string, env ...string) error {
	build := exec.CommandContext(ctx, "go", append([]string{"build"}, args...)...)
	build.Dir = root
	build.Env = append(build.Environ(), env...)
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building: %w\n%s", err, out)
	}
	return nil
}

// borrowCache makes a build cache that has a link to each entry of Go's own.
func borrowCache(ctx context.Context, cache string) error {
	out, err := exec.CommandContext(ctx, "go", "env", "GOCACHE").Output()
	if err != nil {
		return err
	}
	own := strings.TrimSpace(string(out))
	for i := range 256 {
		folder := fmt.Sprintf("%02x", i)
		entries, err := os.ReadDir(filepath.Join(own, folder))
		if err != nil {
			return err
		}
		if err := os.MkdirAll(filepath.Join(cache, folder), 0o700); err != nil {
			return err
		}
		for _, e := range entries {
			if err := os.Symlink(filepath.Join(own, folder, e.Name()), filepath.Join(cache, folder, e.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}
