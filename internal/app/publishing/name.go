package publishing

import (
	"path"
	"slices"

	"harborline/internal/app/local/input"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// publicName returns what a story's copy is to be called, given the story's name, and its earlier copy or else the zero entry.
// A copy that is up keeps its name. A withdrawn one keeps it only if it was chosen for the copy, and is not one that the story has lost.
func (s *Service) publicName(doc vault.Doc, old vault.Entry, story string, req schema.PublishRequest) (string, error) {
	switch {
	case req.As != "":
		return req.As, nil
	case old.Path == "" && s.Publications().MayHaveHadOtherName(doc, story):
		return "", schema.Errorf(schema.CodeInvalid, "%q may last have been public under another name, which is no longer known", input.Clip(story)).
			WithHint("choose its public name with --as NAME")
	case old.Path == "" || old.Path == story:
		return story, nil
	case !old.Deleted:
		return old.Path, nil
	}
	switch had, known := s.storyHadName(old); {
	case had:
		return story, nil
	case known:
		return old.Path, nil
	}
	return "", schema.Errorf(schema.CodeInvalid, "%q was last public as %q, and either name may be one that must not go out", input.Clip(story), input.Clip(old.Path)).
		WithHint("choose its public name with --as NAME")
}

// storyHadName reports whether a copy's original has ever had its name. That it has not is known only if the version that was published is still there, and nothing is erased.
func (s *Service) storyHadName(public vault.Entry) (had, known bool) {
	link, linked := s.Publications().OriginalOf(public.Resource)
	if !linked {
		return false, false
	}
	whole := true
	for _, doc := range s.Vault.Trail(link.Original).Docs {
		log, _ := s.Vault.Log(doc.Scope, doc.Resource) // one that cannot be read proves nothing
		had = had || slices.ContainsFunc(log, func(v vault.Revision) bool { return path.Base(v.Path) == public.Path })
		known = known || slices.ContainsFunc(log, func(v vault.Revision) bool { return v.Version == link.Source && !v.Locked })
		whole = whole && s.Node.Eraser.CountFor(doc.Scope.Space, doc.Scope.ID, doc.Resource) == 0
	}
	return had, known && whole
}
