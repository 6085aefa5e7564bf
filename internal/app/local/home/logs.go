package home

import (
	"errors"
	"io/fs"
	"os"

	"harborline/internal/sync/store"
	"harborline/internal/sync/store/sealedlog"
)

// Logs names the directories whose logs cannot be fetched again, each from when it has been made. It is kept outside them,
// so that one which is missing differs from one that never was. Releases up to 0.5.0 named none.
type Logs struct{ table Table[string, bool] }

// LoadLogs reads them. A running peer has one copy.
func LoadLogs(h *Home) (Logs, error) {
	table, err := LoadTable[string, bool](h, "logs.json")
	return Logs{table}, err
}

// Expects reports whether a directory of the home has had a log.
func (l Logs) Expects(dir string) bool { return l.table.Get()[dir] }

// Expect durably notes that it has one.
func (l Logs) Expect(dir string) error { return l.table.Put(dir, true) }

// Forget undoes that.
func (l Logs) Forget(dir string) error { return l.table.Delete(dir) }

// MendLogs is [store.Mend] for all the logs of the home in dir, whose peer must be stopped. It needs no passphrase.
func MendLogs(dir string, disk store.FS) (mended int, _ error) {
	h := &Home{dir: dir}
	if err := h.Lock(); err != nil {
		return 0, err
	}
	defer h.Close()
	var logs []string
	for _, top := range []string{StoreDir, AliasesDir, FoldersDir, HandoutsDir} {
		err := fs.WalkDir(os.DirFS(dir), top, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.Type().IsRegular() && sealedlog.IsLog(h.Path(name)) {
				logs = append(logs, h.Path(name))
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return store.Mend(disk, logs...)
}
