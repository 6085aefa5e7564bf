package peer

import (
	"context"
	"fmt"
	"slices"

	"harborline/internal/app/documents/foldersync"
	"harborline/internal/app/guard/audience"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/moves"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/schema"
)

func (p *Peer) openFolders() (err error) {
	p.disclosure.Synced = p.findSynced
	p.folders, err = foldersync.Open(foldersync.Config{
		Options: p.config.Folders, Home: p.home, Logs: p.logs, Guard: p.disclosure.Guard(),
		Holder: func(space authority.SpaceID) foldersync.Holder {
			q := p.holder(space)
			return foldersync.Holder{Device: q.device.ID(), Node: q.node, Vault: q.vault, Door: q.Door}
		},
		Moves: func(space authority.SpaceID) moves.Service { return p.holder(space).Documents.Moves() },
		CheckNew: func(scope vault.Scope) error {
			return p.holder(scope.Space).catalog.CheckNotGuestGroup(scope, "another file")
		},
		IsPublished: func(doc vault.Doc) bool {
			copies, err := p.holder(doc.Scope.Space).Publishing.Publications().AllCopies(doc)
			return doc.Scope.ID != doc.Scope.Space.Public() && (err != nil || slices.ContainsFunc(copies, publication.Copy.Up))
		},
		OnDelete:  p.Publishing.TakeDownForFolder,
		OnMove:    p.Publishing.MovedForFolder,
		ScopeName: p.folderScopeName,
		OnHold:    func(scope vault.Scope) { p.watchers.Publish(events.Happening{Kind: schema.EventHeld, Scope: scope}) },
	})
	if err == nil {
		p.closers = append(p.closers, p.folders.Close)
	}
	return err
}

// findSynced is [audience.Guard.Synced].
func (p *Peer) findSynced(wanted func(vault.Scope) bool) audience.Finder {
	return p.folders.Finder(wanted)
}

// folderScopeName also names a scope whose space has been wiped or lost.
func (p *Peer) folderScopeName(scope vault.Scope) string {
	q := p.holder(scope.Space)
	if name := q.catalog.LastName(scope.Space); name != "" && scope.ID == scope.Space.Root() {
		return name
	} else if name = q.catalog.ScopePath(scope); name != "" {
		return name
	}
	return scope.ID.String()
}

// AddFolder starts keeping a directory in step with a scope.
func (p *Peer) AddFolder(ctx context.Context, req schema.FolderRequest) (schema.Folder, error) {
	q, err := p.For(req.Scope)
	if err != nil {
		return schema.Folder{}, err
	}
	scope, err := q.Names.PermittedScope(req.Scope)
	if err != nil {
		return schema.Folder{}, err
	}
	return p.folders.Add(ctx, req.Dir, scope, req.Confirmed)
}

// RemoveFolder stops syncing a directory, and leaves its files.
func (p *Peer) RemoveFolder(_ context.Context, req schema.FolderRequest) error {
	return p.folders.Remove(req.Dir)
}

// Folders lists the synced folders.
func (p *Peer) Folders() []schema.Folder { return p.folders.List() }

// ShowFolders is Folders for a user, who may then answer their questions.
func (p *Peer) ShowFolders() []schema.Folder { return p.folders.Show() }

// AllowFile sends files that a folder holds back.
func (p *Peer) AllowFile(ctx context.Context, req schema.AllowRequest) (schema.Allowed, error) {
	n, err := p.folders.Allow(ctx, req.Path, req.Answers)
	return schema.Allowed{Files: n}, err
}

// DiscardFile drops changes that a folder holds back.
func (p *Peer) DiscardFile(ctx context.Context, req schema.AllowRequest) (schema.Allowed, error) {
	n, err := p.folders.Discard(ctx, req.Path)
	return schema.Allowed{Files: n}, err
}

// folderProblems has a line for each folder that needs the user.
func (p *Peer) folderProblems() (lines []string) {
	for _, f := range p.Folders() {
		switch {
		case f.State == schema.FolderPaused:
			lines = append(lines, fmt.Sprintf("the folder %s is paused: %s", f.Dir, f.Reason))
		case slices.ContainsFunc(f.Problems, func(p schema.FolderProblem) bool { return p.Kind == schema.ProblemHeld }):
			lines = append(lines, fmt.Sprintf("the folder %s holds back files that would reach more people or undo something; see `harborline folder list`", f.Dir))
		case slices.ContainsFunc(f.Problems, func(p schema.FolderProblem) bool { return p.Kind != schema.ProblemSkipped }):
			lines = append(lines, fmt.Sprintf("files in the folder %s need attention; see `harborline folder list`", f.Dir))
		}
	}
	return lines
}
