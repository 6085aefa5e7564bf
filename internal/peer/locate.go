package peer

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// located is a document that has been found.
type located struct {
	scope    vault.Scope
	resource item.ResourceID
}

// permittedScope resolves a scope whose documents this device may read.
func (p *Peer) permittedScope(text string) (vault.Scope, error) {
	scope, err := p.currentScope(text)
	if err != nil {
		return scope, err
	}
	return scope, p.require(scope, authority.Read)
}

// readableScope is permittedScope for a question that needs those documents to be here.
func (p *Peer) readableScope(text string) (vault.Scope, error) {
	scope, _, err := p.awaitScope(text)
	return scope, err
}

// Freshness waits as a question about a scope's documents would, and says what an answer from now on is worth at least.
func (p *Peer) Freshness(scope string) (client.Freshness, error) {
	_, fresh, err := p.awaitScope(scope)
	return fresh, err
}

func (p *Peer) awaitScope(text string) (scope vault.Scope, fresh client.Freshness, err error) {
	asked := time.Now()
	if scope, err = p.permittedScope(text); err == nil {
		fresh, err = p.awaitItems(scope, asked)
	}
	return scope, fresh, err
}

func (p *Peer) levelIn(scope vault.Scope) (authority.Level, error) {
	return inGraph(p, scope.Space, func(g *authority.Graph) (authority.Level, error) {
		return g.DeviceLevel(p.device.ID(), scope.ID), nil
	})
}

// require fails, and says what this device has instead, unless it has a level on a scope.
func (p *Peer) require(scope vault.Scope, wanted authority.Level) error {
	p.awaitLevel(p.ctx, scope, wanted)
	level, err := p.levelIn(scope)
	if err != nil || level >= wanted {
		return err
	}
	has := "only " + level.String()
	if level == authority.None {
		has = "no"
	}
	err = client.Errorf(client.CodeForbidden, "this takes %s access to %s, and this device has %s access", wanted, p.scopePath(scope), has).
		WithHint("`harborline can me %s SCOPE` says why; an admin can grant it", wanted)
	if p.membership(scope.Space) == authority.Former { // The space was named by ID, or just before its name was forgotten.
		err = p.errRevoked(cmp.Or(p.lastName(scope.Space), scope.Space.String()))
	}
	return cmp.Or(p.doubtUnmet(err, scope.Space, lacksGrant), err)
}

// locate finds a document, even a deleted or set-aside one.
func (p *Peer) locate(doc client.Doc) (at located, err error) {
	if at.scope, err = p.readableScope(doc.Scope); err != nil {
		return at, err
	}
	if doc.Resource != "" {
		at.resource, err = parseID[item.ResourceID]("resource ID", doc.Resource)
		return at, err
	}
	if doc.Path == "" {
		return at, errNoPath()
	}
	entry, err := p.unlocked(at.scope, func() (vault.Entry, error) {
		entry, err := p.vault.LookupAny(at.scope, doc.Path)
		entry.Locked = false // Its history can be read all the same.
		return entry, err
	})
	at.resource = entry.Resource
	return at, about(doc, err)
}

// awaitKeys waits briefly for the keys of a scope's latest versions, and refuses if some do not come.
func (p *Peer) awaitKeys(in vault.Scope) error {
	locked := 0
	p.waitWhile(p.ctx, func() bool {
		locked = p.vault.Locked(in)
		return locked > 0 && p.vault.AwaitsKey(in)
	})
	if locked == 0 {
		return nil
	}
	return client.Errorf(client.CodeNoKey, "%s has changes whose key has not arrived, in %d of its documents", p.scopePath(in), locked).
		WithHint("it comes as soon as another reader is online; `harborline ls --partial` lists what can be read meanwhile")
}

// unlocked returns what find does, unless a version that waits for its key could make that wrong.
func (p *Peer) unlocked(in vault.Scope, find func() (vault.Entry, error)) (vault.Entry, error) {
	entry, err := find()
	if !entry.Locked && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrNoKey) {
		return entry, err
	}
	refusal := p.awaitKeys(in)
	if entry, err = find(); entry.Locked {
		err = fmt.Errorf("its latest version cannot be read: %w", vault.ErrNoKey)
	} else if errors.Is(err, vault.ErrNotFound) {
		err = cmp.Or(refusal, err)
	}
	return entry, err
}

func errNoPath() error {
	return client.Errorf(client.CodeInvalid, "no document was named").WithHint("write SCOPE:PATH")
}

// isBlank reports whether a listing would show nothing for a document's name.
func isBlank(name string) bool { return !strings.ContainsFunc(path.Base(name), hasInk) }

func errBlankPath() error {
	return client.Errorf(client.CodeInvalid, "the document's name has only blanks or invisible characters").WithHint("give it a name that people can see")
}

// about says which document an error concerns.
func about(doc client.Doc, err error) error {
	if _, explained := errors.AsType[*client.Error](err); err == nil || explained {
		return err
	}
	e := explainDocument(err)
	e.Message = fmt.Sprintf("%q: %s", clip(doc.String()), e.Message)
	return e
}

// locateVersion finds a version by its ID or the start of it. No text means the current one, as the zero ID.
func (p *Peer) locateVersion(at located, text string) (item.ID, error) {
	if text == "" {
		return item.ID{}, nil
	}
	if id, err := item.ParseID(text); err == nil && id != (item.ID{}) {
		return id, nil
	}
	var ids []item.ID
	for _, revision := range p.node.History(at.scope.Space, at.resource) {
		ids = append(ids, revision.ID)
	}
	switch ids = withPrefix(ids, text); len(ids) {
	case 0:
		return item.ID{}, client.Errorf(client.CodeNotFound, "the document has no version %q", clip(text)).
			WithHint("`harborline log` lists its versions; give at least %d digits of one", minIDPrefix)
	case 1:
		return ids[0], nil
	default:
		return item.ID{}, ambiguous("versions", text, ids)
	}
}

func (p *Peer) locateWithVersion(doc client.Doc, version string) (located, item.ID, error) {
	if at, id, ok := p.held(doc, version); ok {
		return at, id, nil
	}
	at, err := p.locate(doc)
	if err != nil {
		return at, item.ID{}, err
	}
	if version == "" {
		_, err = p.unlocked(at.scope, func() (vault.Entry, error) {
			entry, err := p.vault.Stat(at.scope, at.resource, item.ID{})
			if entry.Deleted && doc.Resource == "" {
				err = fmt.Errorf("%w: it was deleted", vault.ErrNotFound)
			}
			return entry, err
		})
		return at, item.ID{}, about(doc, err)
	}
	at = p.ownerOf(at, doc, version)
	id, err := p.locateVersion(at, version)
	return at, id, err
}

// ownerOf returns at, unless the version is of a deleted document that had the same path.
func (p *Peer) ownerOf(at located, doc client.Doc, version string) located {
	if id, err := item.ParseID(version); err == nil && doc.Resource == "" {
		if it, err := p.node.Item(at.scope.Space, id); err == nil && slices.Contains(p.vault.Namesakes(at.scope, doc.Path), it.Resource) {
			at.resource = it.Resource
		}
	}
	return at
}

// held finds a version that is named in full and is here. No catching up can change it.
func (p *Peer) held(doc client.Doc, version string) (at located, id item.ID, ok bool) {
	id, versionErr := item.ParseID(version)
	resource, resourceErr := item.ParseResourceID(doc.Resource)
	if versionErr != nil || resourceErr != nil || id == (item.ID{}) {
		return at, id, false
	}
	scope, _, err := p.lookUpScope(doc.Scope)
	if err == nil {
		_, err = p.vault.Stat(scope, resource, id)
	}
	return located{scope, resource}, id, err == nil
}
