package documents

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"harborline/internal/app/merging/revival"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// importJudge puts the files of one import to package revival. Nothing shows which version such a file was made from.
type importJudge struct {
	*Service
	scope revival.Scope
	past  func() *revival.Past
	// answered is set if the user has said to bring them back.
	answered bool
	// unerased are the paths of the files that are known to be no erased document.
	unerased map[string]bool
	// written has the versions that this import has made.
	written sync.Map
}

func (s *Service) newImportJudge(in vault.Scope, answered bool) *importJudge {
	scope := revival.Scope{In: in, Vault: s.Vault, Node: s.Node, Memory: &s.histories}
	past := sync.OnceValue(func() *revival.Past { return scope.Past(func(path string) string { return path }) })
	// A source picks what to send each time, and replaces nothing.
	return &importJudge{Service: s, scope: scope, past: past, answered: answered || s.Role == mesh.RoleSource}
}

// HandleNode forgets what imports have been compared with, once some of that may be gone. It does not wait.
func (s *Service) HandleNode(e replicate.Event) {
	if e.Kind == replicate.ItemsErased || e.Kind == replicate.ScopeLost || e.Kind == replicate.ScopeErased {
		s.histories.Forget()
	}
}

// ask returns why a file waits for the user, or nil. It would be a version of over, or with zero a new document.
func (j *importJudge) ask(ctx context.Context, path string, file *revival.File, over item.ResourceID) (*revival.Question, error) {
	if j.answered {
		return nil, nil
	}
	if over != (item.ResourceID{}) {
		now, err := j.Vault.Stat(j.scope.In, over, item.ID{})
		if _, follows := j.written.Load(now.Version); err != nil || follows || j.scope.Equals(file, over, now.Version) {
			return nil, err
		} else if q := j.scope.AskUnrelated(ctx, file, now, j.Device.ID()); q != nil {
			return q, nil
		}
	} else {
		past := *j.past()
		past.Erased = past.Erased && !j.unerased[path]
		if q := past.AskUnknown(path, file.Size); q != nil {
			return q, nil
		}
	}
	for _, resource := range j.past().Had[path] {
		if resource == over {
			continue
		} else if q := j.scope.AskFormer(ctx, file, resource); q != nil {
			return q, nil
		}
	}
	return nil, ctx.Err()
}

// ForgetFingerprints drops the hashes of erased files that releases up to 0.5.0 kept for imports: in the home, and in this device's notes.
func (s *Service) ForgetFingerprints() error {
	const file, topic = "imported.json", "erased-files"
	err := s.Home.Files().Remove(s.Home.Path(file))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, space := range s.Node.Spaces() {
		var scopes []authority.ScopeID
		_ = s.Node.Graph(space, func(g *authority.Graph) { scopes = slices.Clone(g.Scopes()) }) // an unknown space has none
		for _, id := range scopes {
			in := vault.Scope{Space: space, ID: id}
			if !s.Node.Eraser.Any(space, id) {
				continue
			}
			notes, _ := s.Vault.Notes(in, topic) // the next start tries again
			if slices.ContainsFunc(notes, func(n vault.Note) bool { return n.Author == s.Device.ID() && len(n.Value) > 0 }) {
				_, failure := s.Vault.SetNote(in, topic, nil)
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// checkNotGoneOn refuses to keep the chunks at a path whose document lives on elsewhere.
func (s *Service) checkNotGoneOn(in vault.Scope, path string) error {
	for _, resource := range s.newImportJudge(in, false).past().Had[path] {
		if now, err := s.Vault.Stat(in, resource, item.ID{}); err != nil {
			return err
		} else if !now.Deleted || now.Action == document.MovedAway {
			return schema.Errorf(schema.CodeInvalid, "%q has been renamed or moved, so there are no chunks to keep", path).
				WithHint("name the document by its new path or its ID, or pass `create` to begin another")
		}
	}
	return nil
}
