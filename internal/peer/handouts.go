package peer

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

// openHandouts opens the record of what has left as a file. An alias has its own, which is hidden and destroyed with its home.
func (p *Peer) openHandouts() (err error) {
	if p.logs, err = home.LoadLogs(p.home); err != nil {
		return err
	}
	lasts := p.sideDisk() == store.OS
	failed := func(err error) { p.life.LogFailure("remembering what was read", err) }
	if p.handouts, err = handouts.Open(p.home.LogFS(p.sideDisk()), p.home.Path(home.HandoutsDir), lasts && p.logs.Expects(home.HandoutsDir), failed); err != nil {
		return err
	}
	p.closers = append(p.closers, p.handouts.Close)
	if p.Self.IsAlias {
		p.handouts.ShareBacklog(p.everyday().handouts)
	}
	// A community peer reads no documents, and an alias is put back along with the home around it.
	if lasts && p.role != mesh.RoleCommunity && !p.Self.IsAlias {
		if err = p.handouts.Make(); err == nil {
			err = p.logs.Expect(home.HandoutsDir)
		}
		failed(err) // A full disk must not stop the start. The next one tries again.
	}
	return nil
}

// missNest tells the guard if the file that had the aliases' records has gone.
func (p *Peer) missNest(nest *home.Nest) error {
	if nest.Exists() || !p.logs.Expects(home.AliasesDir) {
		return nil
	}
	return p.handouts.NoteLoss()
}

// expectNest notes whether there is such a file.
func (p *Peer) expectNest(nest *home.Nest) error {
	switch exists := nest.Exists(); {
	case exists == p.logs.Expects(home.AliasesDir):
		return nil
	case exists:
		return p.logs.Expect(home.AliasesDir)
	}
	return p.logs.Forget(home.AliasesDir)
}

func (p *Peer) allHandouts() []*handouts.Record {
	all := []*handouts.Record{p.everyday().handouts}
	for _, q := range p.everyday().Aliases.running() {
		all = append(all, q.handouts)
	}
	return all
}

// guardHasLoss reports whether the disk has lost some of what the guard or a synced folder knows files by.
func (p *Peer) guardHasLoss() bool {
	return p.folders != nil && p.folders.HasLoss() || slices.ContainsFunc(p.allHandouts(), (*handouts.Record).HasLoss)
}

func (p *Peer) guardProblems() []string {
	if !p.guardHasLoss() {
		return nil
	}
	return []string{"the record of downloads and synced files is damaged, missing or a copy, as when the home is moved or restored or its disk was full, " +
		"so you are asked about every file that others could read; " +
		"`harborline verify --accept-loss` ends that, and the files that it has forgotten can then be sent with no question; " +
		"a home that was only moved has forgotten none"}
}

// AcceptLoss goes on without what the disk has lost of that record, of the store and of the home's other files, for every identity.
func (p *Peer) AcceptLoss() error {
	err := errors.Join(p.folders.AcceptLoss(), p.everyday().home.AcceptLoss())
	if nest := p.everyday().Aliases.nest; nest != nil {
		err = errors.Join(err, nest.AcceptLoss())
	}
	for _, r := range p.allHandouts() {
		err = errors.Join(err, r.AcceptLoss())
	}
	for _, log := range p.allStores() {
		err = errors.Join(err, log.AcceptLoss())
	}
	for _, m := range p.allMeshes() {
		err = errors.Join(err, m.AcceptLoss())
	}
	return err
}

// noteUnsent records work that is kept as its scope is lost. That outlasts an alias, so it must not name an alias's space.
func (p *Peer) noteUnsent(from vault.Scope, content io.Reader) {
	if p.Self.IsAlias {
		from = vault.Scope{}
	}
	origin := handouts.Origin{Doc: vault.Doc{Scope: from}, Inexact: true, Unsent: true}
	p.life.LogFailure("remembering what was kept", p.everyday().handouts.Note(origin, content)) // The work is kept even so.
}

// tendHandouts forgets only on evidence, so a download outlives the thinning of its version and the loss of the store.
func (p *Peer) tendHandouts() {
	eraser := &p.node.Eraser
	fateOf := func(in vault.Scope) handouts.Fate {
		return handouts.Fate{Gone: p.hasLost(in) || eraser.WasErased(in.Space, in.ID, item.ResourceID{}), Touched: eraser.ErasedIn(in.Space, in.ID)}
	}
	p.life.LogFailure("forgetting what was erased", p.handouts.Forget(fateOf, func(from handouts.Origin) bool {
		in := from.Scope
		_, err := p.node.Latest.Item(in.Space, from.Version)
		return eraser.WasErased(in.Space, in.ID, from.Resource) ||
			errors.Is(err, replicate.ErrNotFound) && eraser.CountFor(in.Space, in.ID, from.Resource) > int(from.Erasures)
	}))
}

// hasLost reports whether this device has left a scope or been removed from it. One that is on its way back is not lost.
func (p *Peer) hasLost(in vault.Scope) bool {
	switch p.catalog.Membership(in.Space) {
	case authority.Stranger:
		_, joined := p.Joining.Joined.Lookup(in.Space)
		return !joined
	case authority.Member:
		return in.ID != in.Space.Public() && !slices.Contains(p.catalog.ReadableScopes(in.Space), in.ID) && !p.node.SpaceFreshness(in.Space).State.InProgress()
	default:
		return true
	}
}

// earlierHandout is one as releases up to 0.5.0 kept it.
type earlierHandout struct {
	Space    authority.SpaceID `json:"space"`
	Scope    authority.ScopeID `json:"scope"`
	Resource item.ResourceID   `json:"resource"`
	Version  item.ID           `json:"version"`
	Several  bool              `json:"several"`
	Head     []byte            `json:"head"`
}

// upgradeHandouts takes those into the records, once the aliases run.
func (p *Peer) upgradeHandouts() error {
	if p.Self.IsAlias {
		return nil
	}
	for _, name := range []string{"read.json", "read-recently.json", "read-lately.json"} {
		file, err := home.Load[[]earlierHandout](p.home, name)
		if err != nil {
			return err
		}
		lists := map[*Peer][]handouts.Handout{}
		for _, old := range file.Get() {
			doc, holder := vault.Doc{Scope: vault.Scope{Space: old.Space, ID: old.Scope}, Resource: old.Resource}, p.holder(old.Space)
			if it, err := holder.node.Latest.Item(old.Space, old.Version); err == nil { // The earliest kept no resource.
				doc.Resource = it.Resource
			}
			out := handouts.Handout{Origin: handouts.Origin{Doc: doc, Version: old.Version, Inexact: old.Several}}
			copy(out.Head[:], old.Head)
			lists[holder] = append(lists[holder], out)
		}
		for holder, list := range lists {
			err = errors.Join(err, holder.handouts.Add(list...))
		}
		if err == nil {
			err = p.home.Discard(name)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			p.life.LogFailure("remembering what was read", err) // The next start tries again.
		}
	}
	return nil
}
