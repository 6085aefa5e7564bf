package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// openNest opens the file that holds the aliases, and their table.
func (as *Aliases) openNest() (err error) {
	p := as.everyday
	if !p.Self.IsEveryday() {
		as.table = home.TransientTable[identity.PersonID, keptAlias]()
		return nil
	}
	incarnation := p.store.Incarnation() // a home is put back from a copy as a whole, and this store notices
	if as.nest, err = p.home.OpenNest(cmp.Or[store.FS](p.config.FS, store.OS), binary.LittleEndian.Uint64(incarnation[:]), p.freeBytes); err != nil {
		return err
	}
	p.closers = append(p.closers, as.nest.Close)
	if err := p.missNest(as.nest); err != nil {
		return err
	}
	as.table, err = home.LoadTable[identity.PersonID, keptAlias](as.nest.Top(), "aliases.json")
	if schema.CodeOf(err) == schema.CodeDamaged { // accountForHomes makes it again.
		return nil
	}
	return err
}

// accountForHomes makes the table and the homes agree. The table is written before the first home, so
// homes without one mean that the disk has lost it. A home that a sound table lacks is what a crash left of one that was never kept.
func (as *Aliases) accountForHomes() error {
	names, err := as.nest.Homes()
	if err != nil {
		return err
	} else if !as.table.Found() {
		return as.rebuildTable(names)
	}
	for _, kept := range as.table.Get() {
		names = slices.DeleteFunc(names, func(name string) bool { return name == kept.Home })
	}
	for _, name := range names {
		err = errors.Join(err, as.nest.DestroyHome(name))
	}
	return err
}

// rebuildTable gives each home the entry that the person's list has for its key. Unless all have one, it changes nothing.
func (as *Aliases) rebuildTable(homes []string) error {
	listed := map[identity.PersonID]keptAlias{}
	as.addListed(listed)
	return as.table.Edit(func(table map[identity.PersonID]keptAlias) error {
		for _, name := range homes {
			person, err := as.nest.PersonOf(name)
			kept, known := listed[person]
			if _, taken := table[person]; err != nil || !known || taken {
				return as.nest.Damaged(errors.New("its list of sources' spaces is damaged"))
			}
			kept.Home = name
			table[person] = kept
		}
		return nil
	})
}

// unseen starts or stops the aliases. In a sealed home that takes a set time at least,
// since the files that are written before and after it would otherwise time it, and so count them.
func (as *Aliases) unseen(startOrStop func()) {
	if as.nest == nil {
		return
	}
	began := time.Now()
	startOrStop()
	if as.everyday.home.Sealed() {
		time.Sleep(aliasesAllowance - time.Since(began))
	}
	as.rewriteShared()
	as.tendNest()
}

// blurTimes keeps a sealed home's times of change from telling when a source was invited or named.
// The files that aliases share with the everyday identity are written again while the peer runs, changed or not.
func (as *Aliases) blurTimes(ctx context.Context) {
	for await.Sleep(ctx, blurEvery) == nil {
		as.rewriteShared()
	}
}

func (as *Aliases) rewriteShared() {
	if p := as.everyday; p.home.Sealed() {
		p.mesh.SaveProfile()
		p.life.LogFailure("writing the home's files again", p.Contacts.Table.Rewrite())
	}
}

// tendNest may fail on a full disk, which must not stop the everyday identity. The next round tries again.
func (as *Aliases) tendNest() {
	as.everyday.life.LogFailure("tending the aliases' file", errors.Join(as.nest.Tend(), as.everyday.expectNest(as.nest)))
}

// nestProblems tells of an alias's tables that the disk has damaged.
func (as *Aliases) nestProblems() []string {
	if as.nest == nil || len(as.nest.SetAside()) == 0 {
		return nil
	}
	return []string{"the disk has damaged this device's notes on a source's space, so an unused link may have ended, and an unfinished move or erasure there may be forgotten; " +
		"`harborline source invite --replace` makes a new link; check the rest, and then run `harborline verify --accept-loss`"}
}
