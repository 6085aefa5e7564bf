package cli

import (
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"harborline/client"
	"harborline/internal/content/document"
)

// importer reads the files of a folder that is being imported. It goes on without one that cannot be read or named.
type importer struct {
	root *os.Root
	// prefix goes before each name, to make its path.
	prefix  string
	names   []string
	total   int64
	leftOut []client.LeftOut
	// admit is that of [putCmd].
	admit func(name, path string) error
}

func (m *importer) leaveOut(name string, why error) {
	m.leftOut = append(m.leftOut, client.LeftOut{Path: name, Reason: why.Error()})
}

// scan lists the regular files and adds up their sizes. It follows no link,
// and skips the peer's own home, which holds its keys.
func (m *importer) scan(e *env) error {
	homeDir, err := e.homeDir()
	if err != nil {
		return err
	}
	home, _ := os.Stat(homeDir) // a missing home matches nothing
	return fs.WalkDir(m.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && name != "." {
			err = document.CheckPath(m.prefix + name)
		}
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil {
			err = client.CheckDocumentSize(info.Size())
		}
		switch {
		case err != nil && name == ".":
			return err
		case err != nil:
			if m.leaveOut(name, err); entry.IsDir() {
				return fs.SkipDir
			}
		case os.SameFile(info, home):
			e.note("Skipped %s: it is this peer's home.", name)
			return fs.SkipDir
		case info.Mode().IsRegular():
			m.names, m.total = append(m.names, name), m.total+info.Size()
		case !info.IsDir():
			e.note("Skipped %s: it is not a regular file.", name)
		}
		return nil
	})
}

// read opens the files one at a time.
func (m *importer) read(bar *progress) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		send := func(name string) bool {
			if m.admit != nil {
				if err := m.admit(filepath.Join(m.root.Name(), name), m.prefix+name); err != nil {
					m.leaveOut(name, err)
					return true
				}
			}
			f, err := m.root.Open(name)
			if err != nil {
				m.leaveOut(name, err)
				return true
			}
			defer f.Close()
			info, err := f.Stat()
			if err != nil {
				return yield(client.File{}, fileError("read", err))
			}
			return yield(client.File{Path: m.prefix + name, Size: info.Size(), Time: info.ModTime(), Executable: executable(info), Content: bar.track(f)}, nil)
		}
		for _, name := range m.names {
			if !send(name) {
				return
			}
		}
	}
}
