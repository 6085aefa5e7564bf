package redacting

import (
	"cmp"
	"errors"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// member is the story, or a document that has a tie to it.
type member struct {
	locate.Document
	relation schema.Relation
	// of is the document that a guest's or a public copy was made of, and link ties a public one to that.
	of   locate.Document
	link publication.Copy
	// log is its history, oldest first. It is empty if none of it can be read here.
	log []vault.Revision
}

func (m member) isPublic() bool { return m.Scope == publication.ScopeOf(m.Scope.Space) }

// family finds the documents that have a tie to a story, or to one that has.
type family struct {
	*Service
	members []member
	known   map[item.ResourceID]bool
	// scopes are the private ones that this device reads.
	scopes []vault.Scope
	// copied has both ends of every copy's link, and departures the originals of every move.
	copied     map[item.ResourceID][]item.ResourceID
	departures map[item.ResourceID][]vault.Entry
	// moved has the links of moves, by their originals. They also lead to the copy of one that never ended its original.
	moved map[item.ResourceID][]movedTo
	// sources has the version that each copy, or the copy of a move, was made from.
	sources map[item.ResourceID]item.ID
}

// movedTo is a move's copy, which began with the version made.
type movedTo struct {
	locate.Document
	made item.ID
}

func (s *Service) newFamily() *family {
	return &family{
		Service: s, known: map[item.ResourceID]bool{},
		copied: map[item.ResourceID][]item.ResourceID{}, moved: map[item.ResourceID][]movedTo{}, sources: map[item.ResourceID]item.ID{},
	}
}

// gather returns the story first, and each other member after the one that led to it.
func (f *family) gather(story locate.Document) (_ []member, err error) {
	s := f.Service
	if f.departures, err = (leftovers.Finder{Catalog: s.Catalog}).Departures(); err != nil {
		return nil, err
	} else if err := f.readLinks(); err != nil {
		return nil, err
	}
	f.add(member{Document: story, relation: schema.RelationStory})
	for i := 0; i < len(f.members); i++ {
		m := &f.members[i]
		if !m.isPublic() && !slices.Contains(f.scopes, m.Scope) || m.relation == schema.RelationPublic && m.link.Remote() {
			continue
		} else if err := s.Finder.AwaitHistory(m.Document); err != nil {
			return nil, err
		} else if m.log, err = s.Vault.Log(m.Scope, m.Resource); err != nil && !errors.Is(err, vault.ErrNotFound) {
			return nil, err
		} else if m.relation == schema.RelationPublic || m.relation == schema.RelationGuest {
			continue
		} else if err := f.addKin(*m); err != nil {
			return nil, err
		}
	}
	return f.members, nil
}

func (f *family) readLinks() error {
	for _, space := range f.Node.Spaces() {
		for _, id := range f.Catalog.ReadableScopes(space) {
			in := vault.Scope{Space: space, ID: id}
			if id == space.Public() || f.Catalog.Deleted(in) {
				continue
			}
			links, err := copylink.Read(f.Vault, in, "")
			if err != nil {
				return err
			}
			f.scopes = append(f.scopes, in)
			for _, link := range links {
				if f.sources[link.Copy] = link.Version; link.Kind == copylink.Copied || link.Kind == copylink.Dragged {
					f.copied[link.Original], f.copied[link.Copy] = append(f.copied[link.Original], link.Copy), append(f.copied[link.Copy], link.Original)
				} else if link.Kind == copylink.Moved && len(link.Made) > 0 {
					f.moved[link.Original] = append(f.moved[link.Original], movedTo{locate.Document{Scope: in, Resource: link.Copy}, link.Made[0]})
				}
			}
		}
	}
	return nil
}

// copiesOf returns the documents that this device reads at the other end of a document's links.
func (f *family) copiesOf(resource item.ResourceID) (copies []locate.Document) {
	for _, other := range codec.SortIDs(f.copied[resource]) {
		for _, in := range f.scopes {
			if doc, held := f.Node.Latest.Document(in.Space, other); held && doc.Scope == in.ID {
				copies = append(copies, locate.Document{Scope: in, Resource: other})
			}
		}
	}
	return copies
}

// calledOff returns the copies of a document's moves that have crossed an erasure. What was new in them has been kept by then.
func (f *family) calledOff(resource item.ResourceID) (copies []locate.Document) {
	for _, to := range f.moved[resource] {
		if leftovers.MayBe(f.Vault, to.Doc(), leftovers.Copy) {
			copies = append(copies, to.Document)
		}
	}
	return copies
}

func (f *family) add(m member) {
	if !f.known[m.Resource] {
		f.known[m.Resource], f.members = true, append(f.members, m)
	}
}

// addAll adds some documents of a scope, in an order that depends only on their IDs.
func (f *family) addAll(in vault.Scope, resources []item.ResourceID, relation schema.Relation, of locate.Document) {
	for _, resource := range codec.SortIDs(resources) {
		f.add(member{Document: locate.Document{Scope: in, Resource: resource}, relation: relation, of: of})
	}
}

func (f *family) addKin(m member) error {
	// What a copy has become by a move is still a copy.
	moved := schema.RelationMoved
	if m.relation != schema.RelationStory {
		moved = m.relation
	}
	earlier := f.departures[m.Resource]
	slices.SortFunc(earlier, func(a, b vault.Entry) int { return codec.CompareIDs(a.Resource, b.Resource) })
	for _, old := range earlier {
		f.add(member{Document: locate.Document{Scope: old.Scope, Resource: old.Resource}, relation: moved})
	}
	for _, in := range f.scopes {
		for _, origin := range f.Vault.WithheldOrigins(in, m.Doc()) {
			f.add(member{Document: locate.Document(origin), relation: moved})
		}
	}
	for _, next := range f.Vault.Trail(m.Doc()).Docs {
		f.add(member{Document: locate.Document(next), relation: moved})
	}
	slices.SortFunc(f.moved[m.Resource], func(a, b movedTo) int { return codec.CompareIDs(a.Resource, b.Resource) })
	for _, to := range f.moved[m.Resource] {
		if doc, held := f.Node.Latest.Document(to.Scope.Space, to.Resource); held && doc.Scope == to.Scope.ID {
			f.add(member{Document: to.Document, relation: moved})
		}
	}
	if m.isPublic() {
		return nil
	}
	f.addBeside(m)
	for _, other := range f.copiesOf(m.Resource) {
		f.add(member{Document: other, relation: schema.RelationCopy})
	}
	groups := f.Guests.GroupsOf(m.Document)
	for _, id := range codec.SortIDs(groups) {
		group := vault.Scope{Space: m.Scope.Space, ID: id}
		resources := []item.ResourceID{vault.GuestCopyOf(group)}
		for _, doc := range f.Node.Latest.Documents(group.Space, id) {
			if !f.Vault.IsMargin(group, doc) {
				resources = append(resources, doc.Resource)
			}
		}
		f.addAll(group, resources, schema.RelationGuest, m.Document)
	}
	register := f.Publishing.Publications()
	own, err := register.AllCopies(m.Doc())
	for _, c := range slices.Concat(own, register.Former(m.Doc())) {
		public := locate.Document{Scope: c.Public.Scope, Resource: cmp.Or(c.Public.Resource, c.Link.Public)}
		f.add(member{Document: public, relation: schema.RelationPublic, of: m.Document, link: c})
	}
	return err
}

// addBeside adds a document's conflict copies, and those that have or had one of its paths.
func (f *family) addBeside(m member) {
	paths := map[string]bool{}
	copies, namesakes := f.Vault.CopiesOf(m.Doc()), f.Vault.Forerunners(m.Doc())
	for _, r := range m.log {
		if !r.Locked {
			paths[r.Path], paths[vault.BeforeConflict(r.Path)] = true, true
		}
	}
	for path := range paths {
		namesakes = append(namesakes, f.Vault.Namesakes(m.Scope, path)...)
	}
	for resource, shown := range f.Vault.Shown(m.Scope) {
		if vault.IsConflictName(shown.Path) && paths[vault.BeforeConflict(shown.Path)] {
			copies = append(copies, resource)
		}
	}
	f.addAll(m.Scope, copies, schema.RelationConflictCopy, locate.Document{})
	f.addAll(m.Scope, namesakes, schema.RelationNamesake, locate.Document{})
}
