package redacting

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"
	"unicode/utf8"

	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/filetext"
	"harborline/internal/content/merge"
	"harborline/internal/content/phrases"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// content is what one version says.
type content struct {
	vault.Entry
	// text is its bytes, if blanks can be put into those. Otherwise it is empty.
	text string
	// packed are the words that only a parser finds, as in a PDF.
	packed string
	// unread is set if it may have more than that.
	unread bool
}

// read opens a version. One that is only a deletion, or a conflict copy that shows nothing, has no words but its path.
func (s *survey) read(m member, version item.ID) (c content, err error) {
	if c.Entry, err = s.Vault.Stat(m.Scope, m.Resource, version); err != nil || c.Deleted {
		return c, err
	}
	if c.unread = c.Size > filetext.MaxFile; c.unread {
		return c, nil
	}
	stored, err := s.bytesOf(m.Doc(), version)
	if errors.Is(err, vault.ErrNotFound) || errors.Is(err, document.ErrInvalid) {
		return c, nil
	} else if err != nil {
		return c, err
	}
	if merge.IsText(stored) && !filetext.IsDocument(stored) {
		if c.text, c.unread = string(stored), !utf8.Valid(stored); !filetext.IsMarkup(stored) { // Other encodings are read as Windows-1252, which is a guess.
			return c, nil
		}
		stored = []byte(s.words.Blanked(c.text)) // What a parser finds even then, as in an encoded mail, no blank can reach.
	}
	texts, err := filetext.ExtractForSearch(s.ctx, stored)
	if err != nil {
		return c, err
	}
	gap := texts[0].Gap
	c.packed, c.unread = texts[0].Words, gap != "" && (c.text == "" || gap != filetext.NoText)
	return c, nil
}

func (s *Service) bytesOf(doc vault.Doc, version item.ID) ([]byte, error) {
	r, err := s.Vault.Open(doc.Scope, doc.Resource, version)
	if err != nil {
		return nil, err
	}
	stored := bytes.NewBuffer(make([]byte, 0, r.Entry.Size))
	_, err = r.WriteTo(stored)
	return stored.Bytes(), err
}

// trace is what a version has of the words.
type trace struct {
	vault.Revision
	// has is set if its text or its path has them, and piece if its text has a piece of them that the clean text lacks.
	has, piece bool
	// alike is set if it has a word like them that has not been offered yet.
	alike    bool
	autosave bool
	unread   bool
	shows    item.ID
}

// traces reads all of a history. pieces are those that the clean texts lack.
func (s *survey) traces(m member, pieces map[string]bool) ([]trace, error) {
	all := make([]trace, len(m.log))
	for i, r := range m.log {
		all[i].Revision = r
	}
	return all, await.Each(s.ctx, slices.Collect(slices.Chunk(all, inARow)), runtime.GOMAXPROCS(0), func(ctx context.Context, row []trace) error {
		whole := phrases.Follower{Has: s.words.In, Words: s.words.Longest()}
		piece := phrases.Follower{Has: func(text string) bool { return len(piecesIn(text, pieces)) > 0 }, Words: 1}
		alike := phrases.Follower{Has: s.hasNewSimilar, Words: 1}
		for i := 0; i < len(row) && ctx.Err() == nil; i++ {
			t := &row[i]
			if t.unread = t.Locked; t.unread {
				continue
			}
			c, err := s.read(m, t.Version)
			if errors.Is(err, vault.ErrNotFound) { // It has just been thinned.
				continue
			} else if err != nil {
				return err
			}
			t.autosave, t.unread, t.shows = len(c.Edits) > 0, c.unread, c.Shows.Version
			t.has = s.words.In(c.Path) || whole.Next(c.text) || s.words.In(c.packed)
			t.piece = !t.has && piece.Next(c.text)
			t.alike = !t.has && (alike.Next(c.text) || s.hasNewSimilar(c.Path) || s.hasNewSimilar(c.packed))
		}
		return ctx.Err()
	})
}

// doomed returns the versions of a history that give the words away:
//
//  1. Each that has them, and each autosave that has a piece of them.
//  2. Within typingTime of those, any merge or guest's copy with a piece, and any autosave that more typing followed.
//
// The second rule catches what no spelling shows, such as two letters or a slip. Thinning would take most of those anyway.
// A whole save with a piece in that time is only suspect, since "son" need not be the end of Anderson.
func doomed(history []trace) (goes, suspect map[item.ID]bool) {
	goes, suspect = map[item.ID]bool{}, map[item.ID]bool{}
	typedOn := map[item.ID]time.Time{}
	var times []time.Time
	for _, t := range history {
		if t.has || t.autosave && t.piece { // 1
			goes[t.Version], times = true, append(times, t.Written)
		}
		for _, parent := range t.Parents {
			if t.autosave || t.Action == document.Joined {
				typedOn[parent] = t.Written
			}
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for _, t := range history {
		next, _ := slices.BinarySearchFunc(times, t.Written.Add(-typingTime), time.Time.Compare)
		near := next < len(times) && times[next].Sub(t.Written) <= typingTime
		derived := t.Action == document.Joined || t.Action == document.Mirrored
		if then, followed := typedOn[t.Version]; near && (t.piece && derived || t.autosave && followed && then.Sub(t.Written) <= typingTime) { // 2
			goes[t.Version] = true
		}
		suspect[t.Version] = near && t.piece
	}
	return goes, suspect
}
