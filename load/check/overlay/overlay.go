// Package overlay builds the program with some of its text changed, and leaves the source as it is.
package overlay

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Edit replaces text that occurs exactly once in a file. With no Old, it adds the file.
type Edit struct{ File, Old, New string }

// Root returns the top of the source tree.
func Root(ctx context.Context) (string, error) {
	out, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "harborline").Output()
	if err != nil {
		return "", fmt.Errorf("run this inside Harborline's source tree: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
}

// Apply returns the files that some edits change, by their absolute paths.
func Apply(root string, edits []Edit) (map[string]string, error) {
	changed := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(root, filepath.FromSlash(e.File))
		text, ok := changed[path]
		if !ok && e.Old != "" {
			raw, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			text = strings.ReplaceAll(string(raw), "\r\n", "\n")
		}
		if n := strings.Count(text, e.Old); n != 1 {
			return nil, fmt.Errorf("%s holds %q %d times, not once", e.File, e.Old, n)
		}
		changed[path] = strings.Replace(text, e.Old, e.New, 1)
	}
	return changed, nil
}

// write puts changed files in dir, and returns the value for go build's -overlay.
func write(changed map[string]string, dir string) (string, error) {
	replace := map[string]string{}
	for path, text := range changed {
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d.go", len(replace)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}
