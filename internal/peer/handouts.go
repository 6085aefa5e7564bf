package peer

import (
	"errors"
	"slices"

	"harborline/internal/app/audience"
	"harborline/internal/app/home"
)

// handoutFiles store what the audience guard knows of the documents that were read. A small file takes each before it is read.
type handoutFiles [audience.Shelves]*home.File[[]audience.Handout]

func loadHandouts(h *home.Home) (_ *handoutFiles, err error) {
	var files handoutFiles
	for shelf, name := range []string{"read.json", "read-recently.json", "read-lately.json"} {
		if files[shelf], err = home.Load[[]audience.Handout](h, name); err != nil {
			return nil, err
		}
	}
	return &files, nil
}

// Rewrite writes them as they are.
func (f *handoutFiles) Rewrite() error {
	return errors.Join(f[0].Rewrite(), f[1].Rewrite(), f[2].Rewrite())
}

// handoutKeeper only logs a failure, since a full disk must not stop reading.
func (p *Peer) handoutKeeper(files *handoutFiles) audience.Keeper {
	fit := func(out audience.Handout) bool {
		node := p.holder(out.Space).node
		// A download outlives the thinning of its version. After an erasure, its sum could confirm a guess at what was erased.
		if doc, _ := node.Reader.Document(out.Space, out.Resource); doc.Versions > 0 && node.Eraser.CountFor(out.Space, out.Scope, out.Resource) == 0 {
			return true
		}
		_, err := node.Latest.Item(out.Space, out.Version)
		return err == nil
	}
	return audience.Keeper{Fit: fit, Write: func(shelf int, list []audience.Handout) bool {
		if slices.EqualFunc(list, files[shelf].Get(), func(a, b audience.Handout) bool {
			return a.Turn == b.Turn && a.Version == b.Version && a.Several == b.Several
		}) {
			return true
		}
		err := files[shelf].Set(list)
		p.life.LogFailure("remembering what was read", err)
		return err == nil
	}}
}

func (p *Peer) saveHandouts() {
	if p.keptHandouts != nil {
		p.disclosure.Handed.StoreAll()
	}
}
