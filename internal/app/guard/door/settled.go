package door

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Settled is a document that has passed the second rule.
type Settled struct {
	// Entry is the version whose text goes. It is not Current if the person has named another.
	Entry, Current vault.Entry
	// Doubts are what the person must be asked about before anyone new reads it.
	Doubts []schema.Warning
	// undecided are those of them that are lost in a copy, and so are asked about even if nobody gains.
	undecided []schema.Warning
	// leftBehind are the edits that wait where it was moved from.
	leftBehind []item.ID
}

// State names all the versions that a text was chosen among. It changes with anything that touches the document.
func (s Settled) State() string {
	return fmt.Sprint(s.Entry.Version, s.Current.Heads, s.leftBehind, s.Doubts)
}

// Sending describes a text that goes now, for [Door.LateCuts].
func (d *Door) Sending(s Settled) copyredact.Sent {
	return d.LateCuts.Sending(s.Entry, s.Current.Heads)
}

var (
	sideBySide = schema.Warning{Kind: schema.WarnHidden, Field: "a clash", Value: "it may have what a colleague took out of another version, and nobody has decided between the two"}
	notCarried = schema.Warning{Kind: schema.WarnHidden, Field: "a move", Value: "it may have what a colleague took out where it was before it was moved"}
)

// Settle applies the first two rules to a document.
func (d *Door) Settle(ctx context.Context, doc vault.Doc) (Settled, error) {
	return d.settleAll(Begin(ctx, 0), doc, item.ID{})
}

// SettleScope applies them before someone is let into a scope without its history.
// A document that cannot be read is no obstacle, since this device then gives out no key to it.
func (d *Door) SettleScope(ctx context.Context, in vault.Scope) error {
	ctx = Begin(ctx, 0)
	if err := d.Hear(ctx, in); err != nil {
		return err
	}
	for _, listed := range d.Node.Reader.Documents(in.Space, in.ID) {
		doc := vault.Doc{Scope: in, Resource: listed.Resource}
		if current, err := d.Vault.Stat(in, doc.Resource, item.ID{}); err != nil || current.Deleted || current.Locked || current.Dispute() != nil {
			continue
		} else if err := cmp.Or(d.takeInGuests(ctx, doc), d.join(ctx, doc)); err != nil {
			return locate.About(schema.Doc{Scope: d.Finder.Catalog.ScopePath(in), Path: current.Path}, err)
		}
	}
	return nil
}

func (d *Door) settleAll(ctx context.Context, doc vault.Doc, version item.ID) (Settled, error) {
	if err := d.Hear(ctx, doc.Scope); err != nil {
		return Settled{}, cmp.Or(d.Node.Reader.Unlisted(doc.Scope.Space, doc.Scope.ID), err)
	} else if err := d.awaitVerdict(ctx, doc); err != nil {
		return Settled{}, err
	} else if _, err := d.current(doc); err != nil {
		return Settled{}, err
	} else if err := d.Finder.AwaitHistory(locate.Document(doc)); err != nil {
		return Settled{}, err
	}
	unsure := false
	places, err := d.formerPlaces(doc)
	if err != nil {
		return Settled{}, err
	}
	for _, former := range places { // Their hosts may be gone for good, so silence is only a doubt.
		unsure = unsure || d.Hear(ctx, former.Scope) != nil || d.takeInGuests(ctx, former) != nil
	}
	if err := cmp.Or(d.takeInGuests(ctx, doc), d.join(ctx, doc)); err != nil {
		return Settled{}, err
	}
	text, err := d.choose(ctx, doc, version)
	if unsure && !slices.Contains(text.Doubts, notCarried) {
		text.Doubts = append(text.Doubts, notCarried)
	}
	return text, err
}

// settleHere does what can be done without waiting for any other peer.
func (d *Door) settleHere(ctx context.Context, doc vault.Doc, version item.ID) (Settled, error) {
	if _, err := d.current(doc); err != nil {
		return Settled{}, err
	} else if err := d.Settler.JoinDue(ctx, doc); err != nil && !errors.Is(err, resolve.ErrJoinDue) {
		return Settled{}, err
	}
	return d.choose(ctx, doc, version)
}

func (d *Door) takeInGuests(ctx context.Context, doc vault.Doc) error {
	groups := d.Guests.GroupsToTakeIn(doc)
	if len(groups) == 0 {
		return d.awaitAdmins(ctx, doc)
	}
	for _, group := range groups {
		if err := d.Hear(ctx, group); err != nil {
			return err
		}
	}
	return d.Guests.TakeIn(ctx, doc)
}

// awaitAdmins fails unless a document has no guest who may have written something that only an admin's device can take in.
func (d *Door) awaitAdmins(ctx context.Context, doc vault.Doc) error {
	met, err := d.Guests.AskAdmins(doc)
	if err != nil {
		return err
	}
	r, _ := ctx.Value(request{}).(request)
	if d.Finder.Life.Poll(ctx, r.patience, met); met() || ctx.Err() != nil {
		return ctx.Err()
	}
	return schema.Errorf(schema.CodeUnavailable, "its guest may have taken something out, which only an admin's device can tell, and none has answered").
		WithHint("nothing was done; try again while an admin is online")
}

// awaitVerdict fails while a document shows an edit that may yet turn out to be from after its author's removal.
func (d *Door) awaitVerdict(ctx context.Context, doc vault.Doc) error {
	r, _ := ctx.Value(request{}).(request)
	ruled := func() bool { return !d.Node.Reader.AwaitsVerdict(doc.Scope.Space, doc.Resource) }
	if d.Finder.Life.Poll(ctx, r.patience, ruled); ruled() || ctx.Err() != nil {
		return ctx.Err()
	}
	return schema.Errorf(schema.CodeUnavailable, "it has an edit by someone who has been removed, and the hosts have yet to say whether that came in time").
		WithHint("nothing was done; try again in a moment")
}

// join makes the join that is due. A device that may only read waits for a writer's.
func (d *Door) join(ctx context.Context, doc vault.Doc) (err error) {
	r, _ := ctx.Value(request{}).(request)
	d.Finder.Life.Poll(ctx, r.patience, func() bool {
		err = d.Settler.JoinDue(ctx, doc)
		return !errors.Is(err, resolve.ErrJoinDue)
	})
	if errors.Is(err, resolve.ErrJoinDue) {
		return schema.Errorf(schema.CodeUnavailable, "the document is not settled: %v", err).WithHint("nothing was done; try again once a writer's device has been online")
	}
	return cmp.Or(err, ctx.Err())
}

// current returns a document's current version, unless a later one may be lost, damaged or locked.
func (d *Door) current(doc vault.Doc) (vault.Entry, error) {
	if err := d.Node.Reader.Unlisted(doc.Scope.Space, doc.Scope.ID); err != nil {
		return vault.Entry{}, err
	} else if _, _, err := d.Finder.FindVersion(schema.Doc{Scope: doc.Scope.ID.String(), Resource: doc.Resource.String()}, ""); err != nil {
		return vault.Entry{}, err
	}
	current, err := d.Vault.Stat(doc.Scope, doc.Resource, item.ID{})
	if err == nil && current.Deleted {
		_, err = d.Vault.Open(doc.Scope, doc.Resource, current.Version) // which says how it ended
	}
	return current, cmp.Or(err, current.Dispute())
}

// choose picks the version to send, and finds the doubts about it.
func (d *Door) choose(ctx context.Context, doc vault.Doc, version item.ID) (text Settled, err error) {
	if text.Current, err = d.current(doc); err != nil {
		return Settled{}, err
	} else if version == (item.ID{}) {
		version = text.Current.Version
	}
	if text.Entry = text.Current; version != text.Current.Version {
		if text.Entry, err = d.Vault.Stat(doc.Scope, doc.Resource, version); err != nil {
			return Settled{}, err
		}
	}
	if d.Node.Eraser.Peril(doc.Scope.Space, doc.Resource).Doomed[version] {
		return Settled{}, schema.Errorf(schema.CodeUnavailable, "that version of %q is being erased", input.Clip(text.Current.Path)).WithHint("nothing was done; look at it again in a moment")
	}
	text.undecided = d.Settler.Doubts(ctx, text.Entry)
	if text.Doubts = slices.Clone(text.undecided); len(text.Doubts) == 0 {
		if apart, err := d.Settler.SideBySide(ctx, text.Current); err != nil {
			return Settled{}, err
		} else if apart {
			text.Doubts = append(text.Doubts, sideBySide)
		}
	}
	places, err := d.formerPlaces(doc)
	if err != nil {
		return Settled{}, err
	}
	for _, former := range places {
		text.leftBehind = append(text.leftBehind, d.Vault.LeftBehind(former.Scope, former.Resource)...)
	}
	if len(text.leftBehind) > 0 {
		text.Doubts = append(text.Doubts, notCarried)
	}
	return text, nil
}

// touchedSince reports whether anyone else's work, or an erasure, lies between some versions and a document's heads.
func (d *Door) touchedSince(current vault.Entry, seen []item.ID) (touched bool) {
	history := ancestry.Of(&d.Node.Reader, current.Scope.Space, current.Resource)
	history.Walk(current.Heads, seen, func(r replicate.Revision) ancestry.Next {
		version, err := d.Vault.Stat(current.Scope, current.Resource, r.ID)
		passedOn := version.Action == document.Mirrored || version.Action == document.Accepted
		if touched = err != nil || r.Author != d.Settler.Device || r.AfterGap || passedOn; touched {
			return ancestry.Stop
		}
		return ancestry.Follow
	})
	return touched || !history.Includes(current.Heads, seen)
}

// formerPlaces returns the documents that one was before its moves, as far as this device holds them.
func (d *Door) formerPlaces(doc vault.Doc) (places []vault.Doc, err error) {
	for at := doc; ; places = append(places, at) {
		if at, err = d.movedFrom(at); err != nil || at == (vault.Doc{}) || at == doc || slices.Contains(places, at) {
			return places, err
		}
	}
}

// movedFrom returns zero if there is no such place here.
func (d *Door) movedFrom(doc vault.Doc) (vault.Doc, error) {
	first, err := d.Vault.Stat(doc.Scope, doc.Resource, ancestry.Of(&d.Node.Reader, doc.Scope.Space, doc.Resource).Oldest()) // one that is withheld names no origin
	if vault.Unknown(err) {
		return vault.Doc{}, err
	}
	origin, err := d.Vault.Origin(first)
	if vault.Unknown(err) {
		return vault.Doc{}, err
	} else if origin == (item.ResourceID{}) {
		return vault.Doc{}, nil
	}
	for _, space := range d.Node.Spaces() {
		if there, held := d.Node.Latest.Document(space, origin); held {
			return vault.Doc{Scope: vault.Scope{Space: space, ID: there.Scope}, Resource: origin}, nil
		}
	}
	return vault.Doc{}, nil
}
