package foldersync

import (
	"slices"
	"time"

	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
)

// Any text may have been copied out of a file whose words could not all be read:
//
//  1. Once someone else has replaced or deleted such a file, a save that adds words to any file is held.
//  2. An answer covers that file's later saves, until another such file goes.
//  3. The first answer that comes over a day later ends the question for the whole folder.
//  4. A file does not count while every reader of the save can still open it, unless the save has its name.
//     One that was replaced, which may have been a redaction, also counts for a day. Its bytes do not tell which words it has lost.

// unreadIsOld reports whether the day is over, or never began.
func (o outlines) unreadIsOld() bool { return time.Since(time.Unix(0, o.Unread)) > nameFor }

// unreadSum is a checksum of the times at which such files went.
func (u *upload) unreadSum() (sum uint64) {
	for _, d := range u.unread {
		sum += uint64(d.kept.Unread)
	}
	return sum
}

// askOfUnread applies rules 1 and 2. What is made from a held file stays held after rule 3.
func (f *folder) askOfUnread(u *upload, file *revival.File) *revival.Question {
	i := slices.IndexFunc(u.unread, func(d *forerunner) bool {
		judged := d.Resource == u.target().Resource && !u.shape.HasWords() // by [folder.askOfEdit], which knows whether its file was replaced
		return !judged && (!d.cleared || slices.Contains(u.suspects, d.Resource)) && !f.hasLapsed(u, d)
	})
	if i < 0 || u.was != nil && (u.was.Unread == u.unreadSum() || !f.revival().Adds(f.ctx, file, u.was.Resource, u.parent())) {
		return nil
	}
	return &revival.Question{Reason: revival.MayBeCopied, Resource: u.unread[i].Resource}
}

// answerUnread applies rules 2 and 3 to a file that the user has allowed.
func (f *folder) answerUnread(u *upload) {
	u.answered = u.unreadSum()
	for _, d := range u.unread {
		if answers := f.index.outlinesOf(d.Resource); answers.Cleared < d.kept.Unread && d.kept.unreadIsOld() {
			answers.Cleared = d.kept.Unread
			f.index.put(record{Kind: outlined, Resource: d.Resource, Outlines: &answers})
		}
	}
}

// tellsNothingOf applies rule 4 to a file that was deleted unchanged.
func (f *folder) tellsNothingOf(u *upload, d *forerunner) bool {
	doc, _ := d.there.Node.Reader.Document(d.Scope.Space, d.Resource)
	return d.now.Deleted && doc.Versions == 2 && f.allCanOpen(u, d)
}

// hasLapsed applies it to any other.
func (f *folder) hasLapsed(u *upload, d *forerunner) bool {
	return d.kept.unreadIsOld() && d.Resource != u.target().Resource && !slices.Contains(u.suspects, d.Resource) && u.shape.HasWords() && f.allCanOpen(u, d)
}

func (f *folder) allCanOpen(u *upload, d *forerunner) bool {
	return d.inPlainSight() && stem(u.name) != stem(d.now.Path) && !f.Guard.GainOver(vault.Doc{Scope: d.Scope}, f.scope, u.target()).Any()
}

func (d *forerunner) isInPlainSight() bool {
	history := d.there.Node.Reader.History(d.Scope.Space, d.Resource)
	if d.unread != nil || d.erased || d.now.Action == document.MovedAway || slices.ContainsFunc(history, func(r replicate.Revision) bool { return r.AfterGap }) {
		return false
	}
	start, open := []authority.RecordID{authority.RecordID(d.Scope.Space)}, false
	_ = d.there.Node.Graph(d.Scope.Space, func(g *authority.Graph) { // Of an unknown space nothing is shown.
		open = !slices.ContainsFunc(g.Readers(d.Scope.ID), func(reader identity.Chain) bool { return !g.MayOpen(reader.Device(), d.Scope.ID, start, true) })
	})
	return open
}
