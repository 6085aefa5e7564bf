package comments

import (
	"context"
	"maps"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Whoever erases a version pins the threads that rest on it to another, but only those that they have received.
// So a thread's own device keeps in memory the text that it rests on, and pins it again if that goes.

// Bases are the texts on which this device's threads rest. They can be read after their versions have been erased, and so are never stored.
type Bases map[versionOf]string

// BasesOf returns those of the latest threads on a document, as far as they can be read or are among some earlier ones.
func (s *Service) BasesOf(ctx context.Context, doc vault.Doc, earlier Bases) Bases {
	x, bases, size := s.texts(earlier.Within(ctx)), Bases{}, 0
	for _, r := range slices.Backward(s.Node.Reader.History(doc.Scope.Space, vault.MarginOf(doc.Scope, doc.Resource))) {
		if size >= maxBases {
			break
		} else if r.Author != s.Catalog.Device.ID() {
			continue
		}
		own, err := s.Vault.OpenRemark(doc.Scope, r.ID)
		if p := entryOf(own.Data).Pin; err == nil && p != nil { // One that cannot be opened is shown to nobody here.
			at := versionOf{locate.Document(doc), p.Version}
			if text := x.of(at.Document, at.version); text != "" && bases[at] == "" {
				bases[at], size = text, size+len(text)
			}
		}
	}
	return bases
}

type basesKey struct{}

// Within returns the context under which threads are found, blanked and moved as if those versions were still there. Nothing may be shown under it.
func (b Bases) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, basesKey{}, b)
}

func basesIn(ctx context.Context) Bases {
	b, _ := ctx.Value(basesKey{}).(Bases)
	return b
}

// Gone returns those that have been erased or thinned.
func (s *Service) Gone(b Bases) Bases {
	gone := maps.Clone(b)
	maps.DeleteFunc(gone, func(v versionOf, _ string) bool { return !isGone(s.Node, v) })
	return gone
}

// Without returns all but some.
func (b Bases) Without(some Bases) Bases {
	rest := maps.Clone(b)
	maps.DeleteFunc(rest, func(v versionOf, _ string) bool { return some[v] != "" })
	return rest
}

func isGone(node *replicate.Node, v versionOf) bool {
	fate, _ := node.Eraser.Fate(v.Scope.Space, v.Scope.ID, v.Resource, v.version)
	return fate != replicate.Untouched
}

// PinAgain is [Service.Outlast] for this device's threads whose versions have gone already. It can be repeated.
func (s *Service) PinAgain(ctx context.Context, doc vault.Doc, bases Bases) error {
	var gone []item.ID
	for v := range s.Gone(bases) {
		gone = append(gone, v.version)
	}
	if len(gone) == 0 {
		return nil
	}
	m, err := s.margin(locate.Document(doc))
	if err != nil {
		return err
	}
	return s.outlast(bases.Within(ctx), m.everything, gone, func(t thread) bool {
		return t[0].Author == s.Catalog.Device.ID() && s.isAdrift(t)
	})
}

// isAdrift reports whether all the versions that a thread has been pinned to are gone.
func (s *Service) isAdrift(t thread) bool {
	return !slices.ContainsFunc(t.pins(), func(p pin) bool { return !isGone(s.Node, versionOf{t.home(), p.Version}) })
}
