package home

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"harborline/internal/sync/store/sealedlog"
)

// form is how an entry of a home is sealed.
type form int

const (
	// apart is a file that is never sealed, or that has a format of its own for that.
	apart form = iota
	// whole is a file that is sealed as one.
	whole
	// tree is an [atrest.Tree].
	tree
	// sectors is the directory of a log.
	sectors
	// remade is deleted when the key changes.
	remade
)

// worth is what the loss of an entry costs.
type worth int

const (
	// replaceable is made or fetched again.
	replaceable worth = iota
	onlyCopy
)

// place is a row of [layout].
type place struct {
	// pattern is for [path.Match]. It also covers all that is in a directory.
	pattern string
	form    form
	worth   worth
}

// layout names all that a peer keeps in its home. The first row that fits decides.
// A directory of whole files may have logs among them.
var layout = []place{
	{DeviceFile, apart, onlyCopy},
	{SettingsFile, apart, onlyCopy},
	{CardFile, apart, replaceable},
	{publicFile, apart, replaceable},
	{lockFile, apart, replaceable},
	{unsealingFile, apart, replaceable},
	{"." + unsealingFile + ".*", remade, replaceable},
	{".*.json.*", remade, replaceable}, // what a crash left of a write
	{"." + DeviceFile + ".*", remade, replaceable},
	{censusFile, whole, replaceable},
	{"*.json", whole, onlyCopy},
	{AliasesDir, sectors, onlyCopy},
	{FoldersDir, whole, onlyCopy},
	{HandoutsDir, whole, onlyCopy},
	{NetworkDir, whole, onlyCopy},
	{OutboxDir, whole, onlyCopy},
	{UnsavedDir, tree, onlyCopy},
	{FollowingDir, tree, replaceable},
	{ReleasesDir, apart, replaceable},
	{SearchDir, remade, replaceable},
	{StoreDir, whole, replaceable},
}

// placeOf finds the row for a name within the home, which has slashes.
func placeOf(name string) (place, bool) {
	at := slices.IndexFunc(layout, func(p place) bool {
		fits, _ := path.Match(p.pattern, name) // the patterns are sound
		return fits || strings.HasPrefix(name, p.pattern+"/")
	})
	if at < 0 {
		return place{}, false
	}
	return layout[at], true
}

// walk visits each file, tree and log under dir that [layout] names. It follows links, as the peer does.
func (h *Home) walk(dir string, visit func(path string, p place) error) error {
	entries, err := os.ReadDir(h.Path(dir))
	if errors.Is(err, fs.ErrNotExist) { // A running peer has just removed it.
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		p, listed := placeOf(name)
		info, err := os.Stat(h.Path(name))
		switch {
		case !listed || p.form == apart || errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
		case p.form != whole || info.Mode().IsRegular():
			err = visit(h.Path(name), p)
		case sealedlog.IsLog(h.Path(name)):
			p.form = sectors
			err = visit(h.Path(name), p)
		case info.IsDir():
			err = h.walk(name, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
