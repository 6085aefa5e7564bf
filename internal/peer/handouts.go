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
		_, err := p.holder(out.Space).node.Latest.Item(out.Space, out.Version)
		return err == nil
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
