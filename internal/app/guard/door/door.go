// Package door is the one way by which a document's text gets to new readers: a publication, a share, a copy or a move.
// Any word that someone takes out may be a source's name, so a text leaves only if all of this holds:
//
//  1. This device has heard from most of the hosts since the request began. Without hosts, it is up to date.
//  2. The document is settled: its guests' edits are taken in, no join is due, and nothing of it is disputed, damaged, unread
//     or about to be erased. If versions stay side by side, here or where it was moved from, the person is asked.
//  3. What goes is what the person agreed to: that version, under that name, with those warnings, to those readers.
//
// Only [Door.Clear] makes the [Cleared] that such a write takes its content from.
package door

import (
	"cmp"
	"context"
	"io"
	"slices"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Door decides for one identity. It keeps no state.
type Door struct {
	Node    *replicate.Node
	Vault   *vault.Vault
	Finder  *locate.Finder
	Settler resolve.Settler
	Guard   func() audience.Guard
	Guests  Guests
	// LateCuts must be given each text whose copy will not follow its original.
	LateCuts *copyredact.Watcher
	// Hear is [Hosts.Hear].
	Hear func(context.Context, vault.Scope) error
}

// Guests are those who edit copies of documents.
type Guests interface {
	// GroupsToTakeIn returns the groups of a document's shares that this device tends.
	GroupsToTakeIn(vault.Doc) []vault.Scope
	// AskAdmins has their devices take in the copies that this one cannot read. The result reports whether that is done.
	AskAdmins(vault.Doc) (met func() bool, _ error)
	// TakeIn fails unless the document then has all that its guests have written.
	TakeIn(context.Context, vault.Doc) error
}

// Exit is a document on its way out.
type Exit struct {
	From vault.Doc
	// Version is the one that the person has named, if any. Expected, if set, must still be the current one.
	Version, Expected item.ID
	// Seen, for a request that has waited, are the heads that it saw, the current one first. Only this device's own work may have followed them.
	Seen []item.ID
	// Offset and Size are set if only a part goes.
	Offset, Size int64
	// To is where it goes, unless ToGuest is set. Path is its name there, if the person has given one.
	To      vault.Scope
	ToGuest bool
	Path    string
	// Publishing is [audience.Passage.Publishing].
	Publishing bool
	schema.Consent
}

// Clear applies all three rules. With [schema.CodeHeld] the result still describes what the person is to be asked.
func (d *Door) Clear(ctx context.Context, exit Exit) (Cleared, error) {
	settle := d.settleHere
	if d.Widens(exit) {
		settle = d.settleAll
	}
	text, err := settle(Begin(ctx, 0), exit.From, exit.Version)
	if err != nil {
		return Cleared{}, err
	}
	return d.ask(ctx, exit, text)
}

// Widens reports whether anyone could newly read a text. If not, the first rule does not apply.
func (d *Door) Widens(exit Exit) bool {
	from := exit.From.Scope
	return from.ID != from.Space.Public() && (exit.ToGuest || d.Guard().Gain(from, exit.To).Any())
}

// Prepare applies all but the first rule, for a device that cannot hear from the hosts.
func (d *Door) Prepare(ctx context.Context, exit Exit) (Examined, error) {
	text, err := d.settleHere(ctx, exit.From, exit.Version)
	if err != nil {
		return Examined{}, err
	}
	cleared, err := d.ask(ctx, exit, text)
	return cleared.Examined, err
}

// Preview returns the cleaned copy that would leave, if there would be one. It is for the device's own user, and clears nothing.
func (d *Door) Preview(ctx context.Context, exit Exit) (_ Examined, cleaned []byte, _ error) {
	text, err := d.settleHere(ctx, exit.From, exit.Version)
	if err != nil {
		return Examined{}, nil, err
	}
	exit.Consent = schema.Consent{Confirmed: true}
	passed, err := d.ask(ctx, exit, text)
	if err == nil && passed.Cleaned {
		cleaned, err = io.ReadAll(passed)
	}
	return passed.Examined, cleaned, err
}

var crossedCopy = schema.Warning{Kind: schema.WarnHidden, Field: "a copy", Value: "it may have what a colleague took out of the document that it was copied from"}

// ask takes a settled text through the audience guard, and applies the third rule.
func (d *Door) ask(ctx context.Context, exit Exit, text Settled) (Cleared, error) {
	if exit.Expected != (item.ID{}) && exit.Expected != text.Current.Version {
		return Cleared{}, ErrChanged(text.Current.Path)
	}
	if exit.Publishing || exit.ToGuest {
		if places, err := d.formerPlaces(exit.From); err != nil {
			return Cleared{}, err
		} else if d.LateCuts.Crossed(ctx, append(places, exit.From)) {
			text.Doubts = append(slices.Clip(text.Doubts), crossedCopy)
		}
	}
	asked := text
	if len(exit.Seen) > 0 {
		if asked.Current.Version, asked.Current.Heads = exit.Seen[0], exit.Seen; d.touchedSince(text.Current, exit.Seen) {
			return Cleared{}, ErrChanged(text.Current.Path)
		}
	}
	sent, err := d.Vault.ForReading(text.Entry) // A reader's device has made no join.
	if err != nil {
		return Cleared{}, err
	}
	whole, err := d.Vault.Open(exit.From.Scope, exit.From.Resource, sent.Version)
	if err != nil {
		return Cleared{}, err
	}
	out := Cleared{Examined: Examined{Settled: text, Size: cmp.Or(exit.Size, sent.Size)}}
	if _, err := whole.Seek(exit.Offset, io.SeekStart); err != nil {
		return Cleared{}, err
	} else if err := audience.CheckSize(exit.To, out.Size); err != nil {
		return Cleared{}, err
	}
	passage := audience.Passage{
		From: []vault.Scope{exit.From.Scope}, To: exit.To, ToGuest: exit.ToGuest, Publishing: exit.Publishing, Stored: true,
		Name: text.Current.Path, Paths: []string{text.Current.Path, exit.Path}, Doubts: text.undecided, Consent: exit.Consent,
	}
	if d.Widens(exit) {
		passage.Doubts = text.Doubts
	}
	passage.Confirmed = exit.Confirmed && exit.Answers == "" // An answer needs the question to be worked out again.
	passed, err := d.Guard().Pass(ctx, passage, io.LimitReader(whole, out.Size))
	if err != nil && schema.CodeOf(err) != schema.CodeHeld {
		return Cleared{}, err
	} else if out.Disclosure, out.Cleaned = passed.Disclosure, passed.Cleaned; out.Cleaned {
		out.Size = passed.Size
	}
	out.Version = asked.Current.Version.String()
	out.Question = Question(asked.State()+exit.Path, out.Disclosure)
	if err := Agreed(exit.Consent, text.Current.Path, out.Disclosure, err != nil); err != nil {
		return out, err
	}
	out.exit, out.version, out.content = exit, text.Entry.Version, passed.Content
	return out, nil
}
