package vault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// EraseScope destroys every document of a scope, those still to come included. It takes an owner.
func (v *Vault) EraseScope(in Scope) (item.ID, error) {
	s, err := v.scope(in)
	if err != nil {
		return item.ID{}, err
	}
	return s.publishOrder(item.Order{Extent: item.WholeScope}, nil)
}

// EraseDocument destroys a document with its history, and returns the erasures that do it.
// An admin's also destroys versions that have yet to arrive.
func (v *Vault) EraseDocument(ctx context.Context, in Scope, resource item.ResourceID) ([]item.ID, error) {
	return v.EraseJointly(ctx, Doc{in, resource}, nil, item.Joint{})
}

// EraseJointly erases some versions of a document, or with none all of it, as one part of a request. The last erasure stands for that part.
func (v *Vault) EraseJointly(ctx context.Context, doc Doc, versions []item.ID, joint item.Joint) ([]item.ID, error) {
	in, resource := doc.Scope, doc.Resource
	return v.erasing(ctx, in, resource, func(x *eraser) error {
		if x.joint = joint; len(versions) > 0 {
			return x.eraseVersions(ctx, item.Listed, versions)
		} else if x.s.isAdmin(v.me) {
			v.spareReplacements(Doc{in, resource})
			x.s.noteIfApart(resource)
			return x.order(item.Order{Extent: item.WholeDocument, Nonce: x.nonce, Joint: joint}, nil)
		}
		if err := x.check(revisionIDs(x.history)); err != nil {
			return err
		}
		// What others stored has no key once the versions are gone, and is left to an admin's [PartCollector].
		own := slices.DeleteFunc(v.node.Eraser.Carriers(in.Space, resource), func(id item.ID) bool {
			it, err := x.s.anyItem(id)
			return err == nil && !x.s.samePerson(it.Author, v.me)
		})
		return x.erase(item.Listed, revisionIDs(x.history), own)
	})
}

// apartTopic, with a document's ID, says that its eraser knew of no move of it, and may have missed one.
const apartTopic = "erased-apart/"

// noteIfApart tells such an erasure from one of the history that a move has left behind.
func (s *scope) noteIfApart(resource item.ResourceID) {
	if shown, err := s.view(resource); err == nil && !s.public && !shown.movedAway() && !s.v.node.Freshness(s.Space, s.ID).State.UpToDate() {
		_, _ = s.v.SetNote(s.Scope, apartTopic+resource.String(), []byte{1}) // Nothing may hold up the erasure.
	}
}

// ErasedApart returns the documents that someone has erased while out of touch, knowing of no move of them.
func (v *Vault) ErasedApart(in Scope) (erased []item.ResourceID) {
	for _, topic := range v.Topics(in, apartTopic) {
		if resource, err := item.ParseResourceID(topic[len(apartTopic):]); err == nil && v.node.Eraser.WasErased(in.Space, in.ID, resource) {
			erased = append(erased, resource)
		}
	}
	return erased
}

// EraseVersions destroys some versions of a document, and the blobs that only they have.
func (v *Vault) EraseVersions(ctx context.Context, in Scope, resource item.ResourceID, versions []item.ID) ([]item.ID, error) {
	return v.erasing(ctx, in, resource, func(x *eraser) error { return x.eraseVersions(ctx, item.Listed, versions) })
}

// DropUnsent thins away versions that this device has withheld, so that they never leave it.
// It fails with [ErrChanged] if another has been built on one of them, or one has been sent meanwhile.
func (v *Vault) DropUnsent(ctx context.Context, of Doc, versions []item.ID) error {
	dropped := func(id item.ID) bool { return slices.Contains(versions, id) }
	_, err := v.erasing(ctx, of.Scope, of.Resource, func(x *eraser) error {
		if slices.ContainsFunc(x.history, func(r replicate.Revision) bool {
			return dropped(r.ID) && !v.node.Writes.Withheld(of.Scope.Space, r.ID) || !dropped(r.ID) && slices.ContainsFunc(r.Parents, dropped)
		}) {
			return ErrChanged
		}
		return x.eraseVersions(ctx, item.Thinned, versions)
	})
	return err
}

// MayErase reports why this device may not erase some versions of a document, or with none all of it.
func (v *Vault) MayErase(ctx context.Context, in Scope, resource item.ResourceID, versions []item.ID) error {
	_, err := v.erasing(ctx, in, resource, func(x *eraser) error {
		if len(versions) == 0 {
			versions = revisionIDs(x.history)
		}
		if len(versions) == 0 {
			return ErrNotFound
		}
		return x.check(versions)
	})
	return err
}

// ErasureItem returns the item of an erasure. It must not be modified.
func (v *Vault) ErasureItem(in Scope, erasure item.ID) (*item.Item, error) {
	s, err := v.scope(in)
	if err != nil {
		return nil, err
	}
	return s.item(item.Erasure, erasure)
}

func revisionIDs(history []replicate.Revision) (list []item.ID) {
	for _, r := range history {
		list = append(list, r.ID)
	}
	return list
}

// eraser makes the items that erase part of one document.
type eraser struct {
	salvager
	history []replicate.Revision
	// used are the blobs of the versions that stay.
	used map[item.Origin]bool
	// unread are those of them that could not be read to their end.
	unread []unreadVersion
	made   []item.ID
	// joint is for the last of those.
	joint item.Joint
}

type unreadVersion struct {
	id    item.ID
	cause error
}

func (v *Vault) erasing(ctx context.Context, in Scope, resource item.ResourceID, do func(*eraser) error) ([]item.ID, error) {
	e, err := v.begin(ctx, in)
	if err != nil {
		return nil, err
	}
	defer e.end()
	if err := e.take(turn{scope: e.s, resource: resource}); err != nil {
		return nil, err
	}
	if err := e.awaitHistory(resource); err != nil {
		return nil, err
	}
	x := &eraser{salvager: salvager{s: e.s, resource: resource}, history: v.node.Reader.History(in.Space, resource), used: map[item.Origin]bool{}}
	items := append(revisionIDs(x.history[:min(1, len(x.history))]), v.node.Eraser.Carriers(in.Space, resource)...)
	if len(items) == 0 {
		return nil, ErrNotFound
	}
	first, err := e.s.anyItem(items[0])
	if err != nil {
		return nil, err
	}
	x.nonce = first.Nonce
	err = do(x)
	return x.made, err
}

func (x *eraser) eraseVersions(ctx context.Context, extent item.Extent, versions []item.ID) error {
	doomed := make(map[item.ID]bool, len(versions))
	for _, id := range versions {
		doomed[id] = true
	}
	if err := x.check(versions); err != nil {
		return err
	}
	if err := x.keepDeclined(ctx, doomed); err != nil {
		return err
	}
	// touched are the blobs of the doomed versions. What cannot be read of those has no key left once they are gone.
	touched, descends := map[item.Origin]bool{}, map[item.ID]bool{}
	earlier := x.beforeAll(doomed)
	for _, r := range x.history {
		descends[r.ID] = doomed[r.ID] || slices.ContainsFunc(r.Parents, func(id item.ID) bool { return descends[id] })
		if doomed[r.ID] {
			_ = x.s.collectBlobs(x.resource, r.ID, touched)
		} else if !earlier[r.ID] {
			if err := x.noteUsed(r.ID); err != nil && descends[r.ID] && !errors.Is(err, document.ErrInvalid) {
				return fmt.Errorf("a later version may use the same bytes, and cannot be read here: %w", err)
			}
		}
	}
	carriers, err := x.spentCarriers(touched, versions)
	if err == nil && len(carriers) > 0 && len(earlier) > 0 { // The earlier versions cannot use a doomed one's own blobs, but may use these.
		for _, r := range x.history {
			if earlier[r.ID] {
				_ = x.noteUsed(r.ID)
			}
		}
		carriers, err = x.spentCarriers(touched, versions)
	}
	if err == nil && len(carriers) > 0 && len(x.unread) > 0 {
		carriers, err = x.spareUnread(versions, carriers)
	}
	if err != nil {
		return err
	}
	return x.erase(extent, versions, carriers)
}

// spareUnread takes the unread versions' own parts out of some carriers. Those versions build on no doomed one, so they use
// none of its parts. It fails if they may use any other carrier, unless they can never be read again.
func (x *eraser) spareUnread(doomed, carriers []item.ID) ([]item.ID, error) {
	var cause error
	for _, v := range x.unread {
		if errors.Is(v.cause, document.ErrInvalid) {
			continue
		} else if !errors.Is(v.cause, replicate.ErrContentGone) {
			cause = v.cause
		}
		own := x.partsOf(v.id)
		carriers = slices.DeleteFunc(carriers, func(id item.ID) bool { return own[id] })
	}
	own := x.partsOf(doomed...)
	if cause != nil && slices.ContainsFunc(carriers, func(id item.ID) bool { return !own[id] }) {
		return nil, fmt.Errorf("another version may use the same bytes, and cannot be read here: %w", cause)
	}
	return carriers, nil
}

// partsOf returns the parts that some versions were written with, as far as they can be followed.
func (x *eraser) partsOf(versions ...item.ID) map[item.ID]bool {
	parts := map[item.ID]bool{}
	for todo := slices.Clone(versions); len(todo) > 0; todo = todo[1:] {
		if it, err := x.s.anyItem(todo[0]); err == nil {
			for _, id := range x.partsNamedBy(it) {
				if !parts[id] {
					parts[id], todo = true, append(todo, id)
				}
			}
		}
	}
	return parts
}

// beforeAll returns the ancestors of the oldest of some versions, if the others all build on that one.
func (x *eraser) beforeAll(versions map[item.ID]bool) map[item.ID]bool {
	oldest := slices.IndexFunc(x.history, func(r replicate.Revision) bool { return versions[r.ID] })
	if oldest < 0 {
		return nil
	}
	later := map[item.ID]bool{x.history[oldest].ID: true}
	for _, r := range x.history[oldest+1:] {
		if later[r.ID] = slices.ContainsFunc(r.Parents, func(id item.ID) bool { return later[id] }); versions[r.ID] && !later[r.ID] {
			return nil
		}
	}
	earlier := map[item.ID]bool{}
	for i, r := range slices.Backward(x.history[:oldest+1]) {
		for _, parent := range r.Parents {
			if i == oldest || earlier[r.ID] {
				earlier[parent] = true
			}
		}
	}
	return earlier
}

// spentCarriers returns the parts and the salvage that have some of the touched blobs which are not in use, and that may be erased.
// A stub does not show its blobs. It goes with the doomed version that it was written for, or else with the last text.
func (x *eraser) spentCarriers(touched map[item.Origin]bool, doomed []item.ID) (carriers []item.ID, _ error) {
	own := sync.OnceValue(func() map[item.ID]bool { return x.partsOf(doomed...) })
	for _, id := range x.s.v.node.Eraser.Carriers(x.s.Space, x.resource) {
		it, err := x.s.anyItem(id)
		if err != nil {
			return nil, err
		}
		spent := slices.ContainsFunc(it.Origins(), func(o item.Origin) bool { return touched[o] && !x.used[o] }) ||
			it.Stub && (own()[id] || len(x.used) == 0)
		if spent && (it.Kind != item.Salvage || !x.s.v.awaitsAny(x.s.Scope, x.resource, it.Needs)) && x.check([]item.ID{id}) == nil {
			carriers = append(carriers, id)
		}
	}
	return carriers, nil
}

// noteUsed notes the blobs of a version that stays.
func (x *eraser) noteUsed(id item.ID) error {
	err := x.s.collectBlobs(x.resource, id, x.used)
	if err != nil {
		x.unread = append(x.unread, unreadVersion{id, err})
	}
	return err
}

// collectBlobs adds a version's blobs to a set.
func (s *scope) collectBlobs(resource item.ResourceID, id item.ID, set map[item.Origin]bool) error {
	ver, err := s.version(resource, id)
	if errors.Is(err, errMargin) { // It has none.
		return nil
	} else if err != nil {
		return err
	}
	return ver.EachBlob(blobs{s, resource}, func(ref *document.Ref) bool {
		origin := item.Origin{Item: ref.Item, Index: ref.Index}
		known := set[origin]
		set[origin] = true
		return !known
	})
}

// check reports why this device may not erase some items.
func (x *eraser) check(targets []item.ID) error {
	order, err := x.outline(item.Listed, targets)
	if err != nil {
		return err
	} else if len(order.Targets) != len(targets) {
		return ErrNotFound
	}
	stamp, err := x.s.fullStamp()
	if err != nil {
		return err
	}
	return x.s.v.node.Eraser.MayErase(stamp, order)
}

func (x *eraser) outline(extent item.Extent, targets []item.ID) (item.Order, error) {
	order, err := x.s.v.node.Eraser.Outline(x.s.Space, x.resource, targets)
	order.Extent, order.Nonce = extent, x.nonce
	return order, err
}

// erase salvages what is in use of some items, and orders them destroyed, in as many erasures as that takes.
// What only the doomed versions use is not copied, so no erasure spares one of them. The latest go
// first, so that those which are left if a thinning stops half-way build on nothing that is gone.
func (x *eraser) erase(extent item.Extent, versions, carriers []item.ID) error {
	age := make(map[item.ID]int, len(x.history)) // from 1, for the latest
	for i, r := range x.history {
		age[r.ID] = len(x.history) - i
	}
	doomed := make(map[item.ID]bool, len(versions))
	for _, id := range versions {
		doomed[id] = true
	}
	latestFirst := slices.SortedFunc(slices.Values(versions), func(a, b item.ID) int { return age[a] - age[b] })
	for targets := slices.Concat(latestFirst, carriers); len(targets) > 0; {
		var spared, keptFor, parts []item.ID
		n := 0
		for ; n < len(targets) && len(x.published) < item.MaxLinks/2 && n+len(parts) < item.MaxTargets; n++ {
			it, err := x.s.anyItem(targets[n])
			if err == nil {
				err = x.keep(slices.DeleteFunc(it.Origins(), func(o item.Origin) bool { return !x.used[o] }))
			}
			switch {
			case err != nil:
				return err
			case it.Blind():
				keptFor = slices.Concat(keptFor, it.Needs)
			case it.Kind == item.Salvage:
				spared = slices.Concat(spared, it.Needs)
			default:
				parts = append(parts, x.partsNamedBy(it)...)
			}
		}
		order, err := x.outline(extent, targets[:n])
		if err != nil {
			return err
		}
		for _, id := range keptFor { // Or a peer that still doubts one would copy the blind salvage again, without end.
			if len(x.unread) == 0 && !slices.Contains(order.Spared, id) {
				order.Spared = append(order.Spared, id)
			}
		}
		order.Kept = slices.DeleteFunc(codec.SortIDs(parts), func(id item.ID) bool { return slices.Contains(targets[:n], id) })
		order.Spared = slices.DeleteFunc(order.Spared, func(id item.ID) bool { return age[id] == 0 || doomed[id] })
		if len(versions) == len(x.history) { // Otherwise the versions that stay may rest on the word for a doomed one, which is ordered by now.
			spared = nil
		}
		if extent == item.Listed && n < len(targets) {
			order.Led = true
		} else if extent == item.Listed {
			order.Joint = item.Joint{Led: x.joint.Led, Rest: x.made, Leads: x.joint.Leads}
		}
		if err := x.order(order, codec.SortIDs(spared)); err != nil {
			return err
		}
		targets = targets[n:]
	}
	return nil
}

// partsNamedBy returns the parts that a doomed item names.
func (x *eraser) partsNamedBy(it *item.Item) []item.ID {
	return slices.DeleteFunc(slices.Clone(it.Needs), func(id item.ID) bool {
		_, err := x.s.item(item.Part, id)
		return err != nil
	})
}

// order publishes an erasure after its salvage, which takes over the word of erased salvage for some versions.
func (x *eraser) order(order item.Order, spared []item.ID) error {
	if err := x.finish(spared); err != nil {
		return err
	}
	id, err := x.s.publishOrder(order, x.published)
	if x.published = nil; err == nil {
		x.made = append(x.made, id)
	}
	x.s.touch(x.resource)
	return err
}

// fullStamp proves all the level that this device has.
func (s *scope) fullStamp() (item.Stamp, error) {
	return s.v.node.Stamp(s.Space, s.ID, max(authority.Hold, s.v.level(s.Scope, s.v.me)))
}

func (s *scope) publishOrder(order item.Order, salvage []item.ID) (item.ID, error) {
	order.Heritable = order.Extent == item.Listed || order.Extent == item.WholeDocument
	order.Final = order.Extent == item.Listed || order.Extent == item.WholeScope
	it, err := s.publish(item.Erasure, nil, false, func(body *item.Body) (err error) {
		if body.Stamp, err = s.fullStamp(); err != nil {
			return err
		}
		body.Sealed, body.Needs = order.Encode(), salvage
		if len(order.Targets) > 0 { // It has been checked. What has come since is for the hosts to judge.
			return nil
		}
		return s.v.node.Eraser.MayErase(body.Stamp, order)
	})
	if err != nil {
		return item.ID{}, err
	}
	s.v.recent.drop(s.Scope)
	return it.ID, nil
}
