package foldersync

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// The entries of a home that belong to folders.
const (
	settingsFile = "folders.json"
	// IndexDir has each folder's index.
	IndexDir = "folders"
)

// Options let a test play the part of another filesystem.
type Options struct {
	// Intercept, if set, is called before each step of I/O in a folder, from any
	// goroutine. An error that it returns is the step's.
	Intercept func(op Op, name string) error
	// GraceClock, if set, is the clock by which the grace of a missing or renamed file runs out.
	GraceClock func() time.Time
	// FoldNames takes names that differ only in case or Unicode form for the same.
	FoldNames bool
	// Room, if set, gives the free bytes of the folder's drive.
	Room func() int64
	// IsMount, if set, says whether a directory of the folder is a mount point of the same drive.
	IsMount func(name string) bool
}

// Config is what a Manager needs.
type Config struct {
	Options
	Home *home.Home
	Logs home.Logs
	// Holder finds the identity under which this peer has a space. The answer may change.
	Holder func(authority.SpaceID) Holder
	// Moves finishes the moves of the identity that has a space.
	Moves func(authority.SpaceID) moves.Service
	// Guard decides whether a file may reach new readers.
	Guard audience.Guard
	// ScopeName names a scope for the user.
	ScopeName func(vault.Scope) string
	// OnHold is told when a file is kept from a scope with a wider audience.
	OnHold func(vault.Scope)
	// CheckNew says why a scope takes no new documents, even from a writer.
	CheckNew func(vault.Scope) error
	// IsPublished reports whether a document may have a public copy.
	IsPublished func(vault.Doc) bool
	// OnDelete is told when a folder is about to delete a document, and reports whether a public copy comes down with it.
	OnDelete func(vault.Scope, item.ResourceID) bool
	// OnMove is told when a document goes on as one of another folder, and reports whether that takes a public copy down.
	OnMove func(from, to vault.Doc) bool
}

// Holder is one of a peer's identities, with its copies of its spaces.
type Holder struct {
	Device identity.DeviceID
	Node   *replicate.Node
	Vault  *vault.Vault
	Door   *door.Door
}

func (f *folder) device() identity.DeviceID { return f.Holder(f.scope.Space).Device }
func (f *folder) node() *replicate.Node     { return f.Holder(f.scope.Space).Node }
func (f *folder) vault() *vault.Vault       { return f.Holder(f.scope.Space).Vault }
func (f *folder) moves() moves.Service      { return f.Moves(f.scope.Space) }

// Manager runs a peer's folders. It is safe for concurrent use, and costs
// nothing while there are none.
type Manager struct {
	Config
	settings home.Table[string, setting]
	homeInfo fs.FileInfo
	folders  atomic.Pointer[[]*folder]
	// former is nil until a folder has been removed. It changes only while changing is held.
	former atomic.Pointer[index]
	// histories is what is remembered of the versions that saves have been compared with.
	histories revival.Memory

	// changing is held while folders are added, removed, started or stopped.
	changing sync.Mutex
	// ctx is nil until Start.
	ctx context.Context
	// broken are the folders whose index could not be opened.
	broken sync.Map
}

// Open loads the remembered folders. Pass the Manager the events of the Node
// and the Vault, and call Start.
func Open(config Config) (*Manager, error) {
	m := &Manager{Config: config}
	var err error
	if m.settings, err = home.LoadTable[string, setting](config.Home, settingsFile); err != nil {
		return nil, err
	}
	if m.homeInfo, err = os.Stat(config.Home.Dir()); err != nil && !absent(err) { // a home may be in memory
		return nil, err
	}
	if err := m.openFormer(false); err != nil {
		return nil, err
	}
	// All are loaded before any runs, so that each knows the files of the others.
	var folders []*folder
	for location, s := range m.settings.Get() {
		f, err := m.load(location, s)
		if err == nil && f.index.behind {
			if err = f.updateSetting(func(s *setting) { s.Gap = gapUntilNow(s.Gap.Foreign) }); err != nil {
				_ = f.close()
			}
		}
		if err != nil {
			m.broken.Store(location, err)
		} else {
			folders = append(folders, f)
		}
	}
	m.folders.Store(&folders)
	return m, nil
}

func indexDirOf(id string) string { return IndexDir + "/" + id }

// openIndex opens the index in a directory of the home, which is expected from then on.
func (m *Manager) openIndex(dir string, n naming) (*index, error) {
	x, err := openIndex(m.Home.LogFS(store.OS), m.Home.Path(dir), n, m.Logs.Expects(dir))
	if err == nil {
		_ = m.Logs.Expect(dir) // On a full disk, the next start does it.
	}
	return x, err
}

func (m *Manager) load(location string, s setting) (*folder, error) {
	index, err := m.openIndex(indexDirOf(s.ID), s.Naming)
	if err != nil {
		return nil, err
	}
	f := &folder{
		Manager: m, setting: s, location: location, scope: vault.Scope{Space: s.Space, ID: s.ScopeID},
		index: index, unsynced: unsynced{}, done: make(chan struct{}),
	}
	f.inbox.wake, f.locks.gone = await.NewBell(), map[key]time.Time{}
	f.status.Store(f.describe(schema.FolderSyncing))
	return f, nil
}

// Start syncs the folders until ctx ends or the Manager is closed.
func (m *Manager) Start(ctx context.Context) {
	m.changing.Lock()
	defer m.changing.Unlock()
	m.ctx = ctx
	m.upgradeFormer()
	for _, f := range m.siblings() {
		f.start(ctx)
	}
}

func (f *folder) start(ctx context.Context) {
	f.ctx, f.stop = context.WithCancel(vault.WatchReads(ctx))
	go f.run()
}

// halt ends the work of some folders. Until then they must stay listed: one that saw no neighbours would take a drag for a deletion.
func halt(folders ...*folder) {
	started := slices.DeleteFunc(slices.Clone(folders), func(f *folder) bool { return f.stop == nil })
	for _, f := range started {
		f.stop()
	}
	for _, f := range started {
		<-f.done
	}
}

// close is for a folder that is not running.
func (f *folder) close() error { return f.index.log.Close() }

// Close stops the folders.
func (m *Manager) Close() (err error) {
	m.changing.Lock()
	defer m.changing.Unlock()
	m.ctx = nil
	halt(m.siblings()...)
	for _, f := range *m.folders.Swap(new([]*folder)) {
		err = errors.Join(err, f.close())
	}
	if former := m.former.Load(); former != nil {
		err = errors.Join(err, former.log.Close())
	}
	return err
}

// siblings returns the running folders. The slice is never modified.
func (m *Manager) siblings() []*folder { return *m.folders.Load() }

// HandleNode takes one event of the Node. It never waits.
func (m *Manager) HandleNode(e replicate.Event) {
	space, resource := e.Space, e.Resource // A closure that used e would put every event on the heap.
	for _, f := range m.siblings() {
		if e.Kind == replicate.RecordsAdded {
			f.askAnew(func(r *record) bool { return space == f.scope.Space || space == r.From.Space })
		}
		if e.Kind == replicate.StateChanged {
			f.hearOf(resource)
		}
		if f.scope.Space != space {
			continue
		}
		switch e.Kind {
		case replicate.StateChanged:
			if f.scope.ID == e.Scope {
				f.inbox.post(func(m *mail) { m.tell(resource) })
			}
		case replicate.ScopeLost, replicate.ScopeErased:
			// A new grant may follow before the folder looks.
			f.call(f.dropView)
		case replicate.RecordsAdded, replicate.FreshnessChanged:
			f.inbox.post(func(m *mail) { m.retry = true })
		default:
		}
	}
}

// HandleVault takes one event of the Vault. It never waits.
func (m *Manager) HandleVault(e vault.Event) {
	scope, resource := e.Scope, e.Resource
	names := e.Kind == vault.NoteChanged && e.Topic == note.Member{}.Topic()
	for _, f := range m.siblings() {
		f.askAnew(func(r *record) bool {
			return r.From == scope && r.Hold.Of == resource || names && scope.Space == f.scope.Space
		})
		f.hearOf(resource)
		if f.scope == scope && (e.Kind == vault.Readable || e.Kind == vault.Changed) {
			f.inbox.post(func(m *mail) { m.tell(resource) })
		} else if f.scope == scope && e.Kind == vault.Erased {
			f.inbox.post(func(m *mail) {
				m.tell(resource)
				m.retry, m.calls = true, append(m.calls, func() { f.scrubbed = false })
			})
		}
	}
}

// List describes the folders, by directory.
func (m *Manager) List() []schema.Folder {
	list := []schema.Folder{}
	for _, f := range m.siblings() {
		list = append(list, f.current())
	}
	for location, s := range m.settings.Get() {
		if err, broken := m.broken.Load(location); broken {
			list = append(list, schema.Folder{
				Dir: location, Scope: s.ScopeID.String(), ScopeName: m.ScopeName(vault.Scope{Space: s.Space, ID: s.ScopeID}),
				State: schema.FolderPaused, Problems: []schema.FolderProblem{},
				Reason: "cannot open its index (" + err.(error).Error() + "); use `harborline folder remove` and add it again",
			})
		}
	}
	slices.SortFunc(list, func(a, b schema.Folder) int { return cmp.Compare(a.Dir, b.Dir) })
	return list
}

func (f *folder) current() schema.Folder {
	busy := f.inbox.busy()
	status := *f.status.Load()
	if status.ScopeName = f.ScopeName(f.scope); busy && status.State == schema.FolderInSync {
		status.State = schema.FolderSyncing
	}
	return status
}

// Add starts keeping a directory in step with a scope. One that was last
// synced with fewer readers is added only if the user has confirmed that.
func (m *Manager) Add(ctx context.Context, dir string, scope vault.Scope, confirmed bool) (schema.Folder, error) {
	if scope.ID == scope.Space.Public() {
		return schema.Folder{}, schema.Errorf(schema.CodeInvalid, "a folder cannot be synced with a public scope: anyone could read whatever lands in it").
			WithHint("publish documents one at a time with `harborline publish`")
	}
	location, err := locate(dir)
	if err != nil {
		return schema.Folder{}, err
	}
	m.changing.Lock()
	defer m.changing.Unlock()
	if m.ctx == nil {
		return schema.Folder{}, replicate.ErrClosed
	}
	if f := m.find(location); f != nil && f.scope == scope {
		return f.current(), nil
	}
	if err := m.checkFree(location); err != nil {
		return schema.Folder{}, err
	}
	s := setting{ID: rand.Text(), Space: scope.Space, ScopeID: scope.ID, Former: m.formerScopes(location, scope), Gap: gapUntilNow(!m.wasSynced(location, scope)), KnowsMounts: true}
	if len(s.Former) > 0 && !confirmed {
		if err := m.askToAdd(ctx, location, s.Former, scope); err != nil {
			return schema.Folder{}, err
		}
	}
	if err := m.claim(location, &s); err != nil {
		return schema.Folder{}, schema.Errorf(schema.CodeInvalid, "cannot sync %s: %v", location, osfile.Cause(err)).
			WithHint("name a directory that the peer's user can write to")
	}
	f, err := m.load(location, s)
	if err == nil {
		if err = m.settings.Put(location, s); err != nil {
			_ = f.close()
		}
	}
	if err != nil {
		m.unclaim(location, s)
		return schema.Folder{}, err
	}
	m.folders.Store(new(append(slices.Clone(m.siblings()), f)))
	f.start(m.ctx)
	return f.current(), nil
}

func (m *Manager) find(location string) *folder {
	for _, f := range m.siblings() {
		if f.location == location {
			return f
		}
	}
	return nil
}

// claim makes the directory, which only the user may enter, and its marker.
func (m *Manager) claim(location string, s *setting) error {
	if err := os.MkdirAll(location, 0o700); err != nil {
		return err
	}
	d, err := openDisk(context.Background(), location, m.homeInfo, nil)
	if err != nil {
		return err
	}
	defer d.close()
	if s.Naming, err = m.probe(d.top); err == nil {
		s.Inode, err = d.writeMarker(s.ID)
	}
	return err
}

// unclaim removes a folder's index and, if its drive is there, its marker.
func (m *Manager) unclaim(location string, s setting) {
	_ = os.RemoveAll(m.Home.Path(IndexDir, s.ID))
	_ = m.Logs.Forget(indexDirOf(s.ID)) // No other folder gets that ID.
	if d, err := openDisk(context.Background(), location, m.homeInfo, nil); err == nil {
		defer d.close()
		if _, err := d.checkMarker(s.ID); err == nil {
			d.top.sweep()
			d.top.discard(MarkerName)
		}
	}
}

// Remove stops syncing a directory. Its files and the scope's documents stay.
func (m *Manager) Remove(dir string) error {
	location, err := locate(dir)
	if err != nil {
		return err
	}
	m.changing.Lock()
	defer m.changing.Unlock()
	if _, exact := m.settings.Lookup(dir); exact {
		location = dir // a link may have taken the folder's place
	}
	s, known := m.settings.Lookup(location)
	if !known {
		return schema.Errorf(schema.CodeNotFound, "%s is not a synced folder", location).WithHint("`harborline folder list` shows them")
	}
	f := m.find(location)
	var files *index
	if f != nil {
		files = f.index
	}
	if err := m.retire(location, vault.Scope{Space: s.Space, ID: s.ScopeID}, files); err != nil {
		return err
	}
	if f != nil {
		halt(f)
		m.folders.Store(new(slices.DeleteFunc(slices.Clone(m.siblings()), func(other *folder) bool { return other == f })))
		_ = f.close() // its index is about to go
		f.node().Budget.KeepScope(f.scope.Space, f.scope.ID, slices.ContainsFunc(m.siblings(), func(other *folder) bool { return other.scope == f.scope }))
	}
	if err := m.settings.Delete(location); err != nil {
		m.broken.Store(location, err)
		return err
	}
	m.broken.Delete(location)
	m.unclaim(location, s)
	return nil
}
