package web

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline/client"
	"harborline/internal/base/osfile"
)

// A browser never tells a page where a directory is, so the app has a picker of its own.

type directoryRequest struct {
	// Path is as a person types or pastes it. One that is not absolute starts in their own directory.
	Path string `json:"path"`
}

type directory struct {
	Path   string `json:"path"`
	Parent string `json:"parent,omitempty"`
	Exists bool   `json:"exists"`
	// Entries counts all that is directly in it, and Folders are the paths of the directories that are not hidden.
	Entries int      `json:"entries"`
	Folders []string `json:"folders"`
}

func listDirectory(_ context.Context, req directoryRequest) (directory, error) {
	path := strings.Trim(strings.TrimSpace(req.Path), `"`) // Windows copies a path with quotes
	if !filepath.IsAbs(path) {
		user, err := os.UserHomeDir()
		if err != nil {
			return directory{}, client.Errorf(client.CodeInvalid, "%v", err).WithHint("give the folder's whole path")
		}
		path = filepath.Join(user, strings.TrimPrefix(path, "~"))
	}
	out := directory{Path: filepath.Clean(path), Folders: []string{}}
	if parent := filepath.Dir(out.Path); parent != out.Path {
		out.Parent = parent
	}
	entries, err := os.ReadDir(out.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return out, nil
	} else if err != nil {
		return out, client.Errorf(client.CodeInvalid, "cannot open %s: %v", out.Path, osfile.Cause(err)).WithHint("choose another folder")
	}
	out.Exists, out.Entries = true, len(entries)
	for _, entry := range entries {
		if entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			out.Folders = append(out.Folders, filepath.Join(out.Path, entry.Name()))
		}
	}
	return out, nil
}
