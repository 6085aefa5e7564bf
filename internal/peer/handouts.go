package peer

import (
	"errors"
	"sync"

	"harborline/internal/app/audience"
	"harborline/internal/app/home"
)

// handoutFiles store what the audience guard knows of the documents that were read. A small file takes each before it is read.
type handoutFiles struct {
	all, lately *home.File[[]audience.Handout]
	writing     sync.Mutex
}

func loadHandouts(h *home.Home) (*handoutFiles, error) {
	all, err := home.Load[[]audience.Handout](h, "read.json")
	if err != nil {
		return nil, err
	}
	lately, err := home.Load[[]audience.Handout](h, "read-lately.json")
	return &handoutFiles{all: all, lately: lately}, err
}

// Rewrite writes both as they are.
func (f *handoutFiles) Rewrite() error { return errors.Join(f.all.Rewrite(), f.lately.Rewrite()) }

// saveHandouts stores the latest handouts, or all. A failure is only logged, since a full disk must not stop reading.
func (p *Peer) saveHandouts(all bool) {
	files, handed := p.keptHandouts, p.disclosure.Handed
	if files == nil {
		return
	}
	held := func(out audience.Handout) bool {
		node := p.holder(out.Space).node
		if _, err := node.Latest.Item(out.Space, out.Version); err == nil {
			return true
		}
		// A download outlives the thinning of its version. After an erasure, its sum could confirm a guess at what was erased.
		doc, _ := node.Reader.Document(out.Space, out.Resource) // one that is not here has no versions
		return doc.Versions > 0 && node.Eraser.CountFor(out.Space, out.Scope, out.Resource) == 0
	}
	replace := func(file *home.File[[]audience.Handout], list []audience.Handout) error {
		return file.Update(func([]audience.Handout) ([]audience.Handout, error) { return list, nil })
	}
	files.writing.Lock()
	defer files.writing.Unlock()
	var err error
	if all {
		err = handed.Store(held, func(list []audience.Handout) error { return replace(files.all, list) })
	}
	p.life.LogFailure("remembering what was read", errors.Join(err, replace(files.lately, handed.Lately(held))))
}
