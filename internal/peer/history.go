package peer

import (
	"errors"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Log returns a document's history, newest first.
func (p *Peer) Log(doc client.Doc) ([]client.Version, error) {
	at, err := p.locate(doc)
	if err != nil {
		return nil, err
	}
	versions, err := p.history(at, p.namesIn(at.scope.Space))
	return versions, about(doc, err)
}

var actionNames = map[document.Action]client.Action{
	document.MovedHere: client.MovedHere, document.MovedAway: client.MovedAway, document.Restored: client.Restored,
	document.Accepted: client.Accepted, document.Declined: client.Declined, document.Joined: client.Merged, document.Conflicted: client.Conflicted,
}

func (p *Peer) history(at located, names client.Names) ([]client.Version, error) {
	log, err := p.vault.Log(at.scope, at.resource)
	if err != nil {
		return nil, err
	}
	current, _ := p.vault.Stat(at.scope, at.resource, item.ID{}) // there is none if all are set aside or locked
	versions, authorOf, spells := make([]client.Version, 0, len(log)), p.authorsIn(at.scope.Space), vault.Spells(log)
	resource, scope := at.resource.String(), at.scope.ID.String()
	for i, r := range slices.Backward(log) {
		author := authorOf(r.Author)
		versions = append(versions, client.Version{
			Version: r.Version.String(), Resource: resource, Scope: scope, Parents: hexes(r.Parents),
			Path: r.Path, Size: r.Size, Time: r.Written, Modified: r.Time, Author: author, AuthorName: names[author], Device: r.Author.String(),
			Action: actionNames[r.Action], Typed: r.Typed, Spell: spells[i].String(),
			State: stateName(p.node.State(at.scope.Space, r.Version)), Deleted: r.Deleted,
			Current: r.Version == current.Version && !current.Locked, SetAside: r.SetAside, Locked: r.Locked,
			LeftBehind: slices.Contains(current.LeftBehind, r.Version),
		})
	}
	return versions, nil
}

// SetAside lists the versions that wait for review in a scope and its groups, or everywhere.
func (p *Peer) SetAside(scope string) ([]client.Version, error) {
	var tops []vault.Scope
	if scope != "" {
		top, err := p.resolveScope(scope)
		if err != nil {
			return nil, err
		}
		tops = append(tops, top)
	} else {
		for _, status := range p.node.Status() {
			if status.SetAside > 0 || p.settling.LeftBehindIn(status.Space) {
				tops = append(tops, rootOf(status.Space))
			}
		}
	}
	versions := []client.Version{}
	for _, top := range tops {
		names := p.namesIn(top.Space)
		for _, id := range append(p.readableScopes(top.Space), top.Space.Public()) {
			in := vault.Scope{Space: top.Space, ID: id}
			if !slices.Contains(p.lineage(in), top.ID) {
				continue
			}
			for _, doc := range p.node.Documents(in.Space, in.ID) {
				waiting, err := p.toReview(in, doc, names)
				if err != nil {
					return nil, err
				}
				versions = append(versions, waiting...)
			}
		}
	}
	return versions, nil
}

// toReview returns a document's versions that wait for review. An edit that a move
// left behind is for its author, and for those who may write where the document is now.
func (p *Peer) toReview(in vault.Scope, doc replicate.Document, names client.Names) ([]client.Version, error) {
	var shown vault.Entry
	if len(doc.Heads) > 1 {
		shown, _ = p.vault.Stat(in, doc.Resource, item.ID{}) // one that does not open has left nothing behind
	}
	if doc.SetAside == 0 && len(shown.LeftBehind) == 0 {
		return nil, nil
	}
	mayCarry := false
	if len(shown.LeftBehind) > 0 {
		if there, found := p.vault.Successor(shown); found {
			level, _ := p.levelIn(there.Scope) // on failure it is none
			mayCarry = level >= authority.Write
		}
	}
	me := p.device.Person().String()
	history, err := p.history(located{in, doc.Resource}, names)
	if errors.Is(err, vault.ErrNotFound) { // It was deleted before this device was let in.
		return nil, nil
	}
	return slices.DeleteFunc(history, func(v client.Version) bool {
		return !v.SetAside && (!v.LeftBehind || !mayCarry && v.Author != me)
	}), err
}
