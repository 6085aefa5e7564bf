// Package audience is the guard on every write that shows content to new
// readers: a move or a synced file that reaches a wider scope, anything that
// becomes public, and whatever a source and a reporter send each other.
//
//  1. New readers, who may be a document's guests, need the user's consent.
//  2. A file that reaches new readers, or goes into a source's space, is examined for metadata. An editor's lock file or backup counts as such.
//  3. What becomes public or goes into a source's space is replaced by a cleaned copy, unless the user says to keep it.
//     Between colleagues a file stays as it is.
//  4. Metadata that stays needs the user's consent.
//  5. A file that was read out of the peer comes from the scope that it was read from, and one in a synced folder from that folder's.
//     If the disk has lost some of that record, any file may come from a scope that nobody else reads.
package audience

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"harborline/internal/app/guard/handouts"
	"harborline/internal/authority"
	"harborline/internal/base/memshare"
	"harborline/internal/content/metadata"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Guard decides for one peer. It keeps no state.
type Guard struct {
	// Readers returns the other people who may read a scope: none if it is unknown.
	Readers func(vault.Scope) []identity.PersonID
	// Describe names some readers of a scope or of one document in it, as far as the user may know them.
	Describe func(context.Context, vault.Scope, Target, []identity.PersonID) []string
	// Source is set on a source's machine.
	Source bool
	// ForSource reports whether a space is one in which the user meets a source. It may be nil.
	ForSource func(authority.SpaceID) bool
	// IsLeftover reports whether a name is one that programs give to their lock files, backups and the like. It may be nil.
	IsLeftover func(name string) bool
	// Handed knows what has been read out of the peer. It may be nil.
	Handed handouts.Records
	// Synced returns a finder of the synced folders' files, or nil. Those of wanted scopes are found even if they have not been sent. It may be nil.
	Synced func(wanted func(vault.Scope) bool) Finder
	// HasLoss reports whether Handed or Synced may have forgotten a file. It may be nil.
	HasLoss func() bool
	// Open reads a version, or the current one. It is needed with Handed or Synced.
	Open func(vault.Doc, item.ID) (*vault.Reader, error)
	// HasShared reports whether a scope may have guests, and Guests returns those of one document.
	HasShared func(vault.Scope) bool
	Guests    func(vault.Scope, Target) []identity.PersonID
	// IsTarget reports whether a write is known to be a version of some document.
	IsTarget func(vault.Doc, vault.Scope, Target) bool
	// Given returns those of a document's guests who are known to get one version of it.
	Given func(handouts.Origin) []identity.PersonID

	// synced is set by [Guard.Towards].
	synced Finder
}

// Passage is content on its way into a scope.
type Passage struct {
	// Stored is set if the content comes from the store, and not from a caller.
	Stored bool
	// From are the scopes that it is known to come from, if any.
	From []vault.Scope
	To   vault.Scope
	Over Target
	// ToGuest is set in place of To if it goes, as it is, to someone whom the user has named.
	ToGuest bool
	// Name is what to call it in a message.
	Name string
	// Paths are those that it has had or will have, besides that of Over.
	Paths []string
	// Publishing means that the user has asked for the public as its audience in so many words.
	Publishing bool
	// Doubts are warnings that the content alone does not show. They do not go with it, so they are shown even if nobody gains.
	Doubts []schema.Warning
	schema.Consent
}

// Gain is who can read something after a passage, and could not before.
type Gain struct {
	Anyone bool
	People []identity.PersonID
}

// Any reports whether there is anyone.
func (g Gain) Any() bool { return g.Anyone || len(g.People) > 0 }

func isPublic(scope vault.Scope) bool { return scope.ID == scope.Space.Public() }

// Gain returns who reads to and not from.
func (g Guard) Gain(from, to vault.Scope) Gain {
	if isPublic(to) || isPublic(from) || from == to {
		return Gain{Anyone: isPublic(to)}
	}
	before := map[identity.PersonID]bool{}
	for _, person := range g.Readers(from) {
		before[person] = true
	}
	return Gain{People: slices.DeleteFunc(g.Readers(to), func(person identity.PersonID) bool { return before[person] })}
}

func (g Guard) gainOf(p Passage) Gain {
	if p.ToGuest {
		return Gain{}
	}
	gain := Gain{Anyone: isPublic(p.To)}
	for _, from := range p.From {
		gain.People = append(gain.People, g.GainOver(vault.Doc{Scope: from}, p.To, p.Over).People...)
	}
	return gain
}

// Examines reports whether every file that goes into a scope is examined, wherever it comes from.
func (g Guard) Examines(to vault.Scope) bool {
	return g.Source || isPublic(to) || g.ForSource != nil && g.ForSource(to.Space)
}

// Passed is what may be written.
type Passed struct {
	// Content is the original, or a cleaned copy. Cleaned says which, and Size is the copy's.
	Content io.Reader
	Cleaned bool
	Size    int64
	schema.Disclosure
}

// Pass returns the content to write. If that needs consent which p lacks, it
// also fails with [schema.CodeHeld]. It reads only the start of a file that no rule concerns.
func (g Guard) Pass(ctx context.Context, p Passage, content io.Reader) (Passed, error) {
	if g.synced == nil && len(p.From) == 0 {
		g = g.Towards(p.To)
	}
	if len(p.From) == 0 && !p.Confirmed && g.mayRecognise() { // 5
		head, err := io.ReadAll(io.LimitReader(content, StartSize))
		if err != nil {
			return Passed{}, err
		}
		if p.From = g.Origins(head, p.To, p.Over); len(head) < StartSize {
			content = bytes.NewReader(head)
		} else {
			content = io.MultiReader(bytes.NewReader(head), content)
		}
	}
	out, gain := Passed{Content: content}, g.gainOf(p)
	cleans := !p.ToGuest && g.Examines(p.To)
	if !cleans && (p.Confirmed || !gain.Any() && !p.ToGuest && len(p.Doubts) == 0) {
		return out, nil
	}
	out.Anyone = gain.Anyone
	if len(gain.People) > 0 {
		out.Readers = g.Describe(ctx, p.To, p.Over, gain.People)
	}
	use := memshare.Whole
	if p.Stored {
		use = memshare.Stored
	}
	if err := out.examine(ctx, cleans && !p.KeepMetadata, use); err != nil { // 2, 3
		return Passed{}, err
	}
	out.Warnings = slices.Concat(p.Doubts, out.Warnings)
	if slices.Contains(p.From, vault.Scope{}) && g.hasLoss() { // 5
		out.Warnings = append(out.Warnings, schema.Warning{Kind: schema.WarnUnchecked, Field: "its origin", Value: "this device's record of downloads and synced files is damaged"})
	}
	if g.isLeftover(p.Over.Path) || slices.ContainsFunc(p.Paths, g.isLeftover) { // 2
		out.Warnings = append(out.Warnings, schema.Warning{Kind: schema.WarnUnchecked, Field: "its name", Value: "a program left it, and it may name its user or machine"})
	}
	if !p.Confirmed && (gain.Any() && !p.Publishing || len(out.Warnings) > 0) { // 1, 4
		return out, Held(p.Name, out.Disclosure)
	}
	return out, nil
}

func (g Guard) isLeftover(path string) bool {
	return g.IsLeftover != nil && path != "" && slices.ContainsFunc(strings.Split(path, "/"), g.IsLeftover)
}

// Check is Pass for content that will be written as it is.
func (g Guard) Check(ctx context.Context, p Passage, content io.Reader) error {
	if p.KeepMetadata = true; p.Confirmed {
		return nil
	}
	_, err := g.Pass(ctx, p, content)
	return err
}

// Findings returns what a file, as it is, would tell a new reader besides what it shows.
func (Guard) Findings(ctx context.Context, content io.Reader) ([]schema.Warning, error) {
	p := Passed{Content: content}
	err := p.examine(ctx, false, memshare.Stored)
	return p.Warnings, err
}

func (p *Passed) examine(ctx context.Context, clean bool, use memshare.Use) error {
	file, again, err := readWhole(ctx, p.Content, use)
	if err != nil {
		return err
	}
	if p.Content = again; file == nil {
		p.Warnings = []schema.Warning{{Kind: schema.WarnUnchecked, Field: "the file", Value: fmt.Sprintf("it is larger than %d MiB", maxExamined>>20)}}
		return nil
	}
	var unseen []metadata.Finding
	if p.Anyone && bytes.Contains(file[:min(len(file), 1024)], []byte("%PDF-")) { // Readers allow that much before it.
		if unseen, err = metadata.UnseenInPDF(ctx, bytes.NewReader(file)); err != nil {
			return err
		}
	}
	if !clean {
		found, err := metadata.Inspect(ctx, bytes.NewReader(file), int64(len(file)))
		p.Warnings = warnings(append(unseen, found...))
		return err
	}
	cleaned, err := metadata.Clean(ctx, bytes.NewReader(file), int64(len(file)))
	p.Warnings = warnings(append(unseen, cleaned.Left...))
	if cleaned.Copy != nil {
		p.Content, p.Cleaned, p.Size = bytes.NewReader(cleaned.Copy), true, int64(len(cleaned.Copy))
		p.Removed = schema.Staying(warnings(cleaned.Found), p.Warnings)
	}
	return err
}

func warnings(findings []metadata.Finding) (list []schema.Warning) {
	for _, f := range findings {
		list = append(list, schema.Warning{Kind: schema.WarningKind(f.Kind), Field: f.Field, Value: f.Value})
	}
	return list
}

// Held returns the error for a write that waits for consent.
func Held(name string, d schema.Disclosure) *schema.Error {
	var reasons []string
	switch more := len(d.Readers) - maxNamesInMessage; {
	case d.Anyone:
		reasons = append(reasons, "anyone could read it")
	case more > 0:
		reasons = append(reasons, fmt.Sprintf("%s and %d more could newly read it", strings.Join(d.Readers[:maxNamesInMessage], ", "), more))
	case len(d.Readers) > 0:
		reasons = append(reasons, strings.Join(d.Readers, ", ")+" could newly read it")
	}
	if len(d.Warnings) > 0 {
		worst := d.Warnings[0]
		reasons = append(reasons, fmt.Sprintf("it can tell its readers more than it shows (%s: %s)", worst.Kind, worst.Value))
	}
	err := schema.Errorf(schema.CodeHeld, "%q is held back: %s", name, strings.Join(reasons, ", and ")).
		WithHint("if that is what you mean, do it again and confirm; on the command line, pass --yes")
	err.Disclosure = &d
	return err
}
