package cli

import (
	"context"
	"fmt"

	"harborline/client"
)

type folderCmd struct {
	Add     folderAddCmd     `cmd:"" help:"Start syncing a directory. Files that are already there are sent."`
	List    folderListCmd    `cmd:"" default:"1" help:"List the folders, and the files that need attention."`
	Remove  folderRemoveCmd  `cmd:"" help:"Stop syncing a directory. Its files and the documents stay."`
	Allow   folderAllowCmd   `cmd:"" help:"Send files that the folder holds back."`
	Discard folderDiscardCmd `cmd:"" help:"Drop files that the folder holds back, and get what the scope has."`
}

type folderAddCmd struct {
	Dir   string `arg:"" type:"path" help:"The directory. It is made if need be."`
	Scope string `arg:"" complete:"scope" help:"SPACE[/GROUP...]. Its groups are not included."`
	Yes   bool   `short:"y" help:"Go ahead although it was last synced with a scope with fewer readers."`
}

func (a folderAddCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	folder, err := withConsent(ctx, e, consentFlags{Yes: a.Yes}, func(consent client.Consent, _ string) (client.Folder, error) {
		return c.AddFolderWith(ctx, client.FolderRequest{Dir: a.Dir, Scope: a.Scope, Confirmed: consent.Confirmed})
	})
	if err != nil {
		return err
	}
	return e.result(folder, func() {
		e.say("%s now syncs with %s while the peer runs. `harborline folder list` shows how it stands.", folder.Dir, folder.ScopeName)
		e.say("Whoever may read the scope gets the files in it: `harborline who %q` lists them.", folder.ScopeName)
	})
}

type folderListCmd struct{}

func (folderListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	folders, err := c.Folders(ctx)
	if err != nil {
		return err
	}
	return e.result(folders, func() {
		if len(folders) == 0 {
			e.note("No folders are synced. Add one with `harborline folder add DIR SCOPE`.")
		}
		for _, folder := range folders {
			describeFolder(e, folder)
		}
	})
}

func describeFolder(e *env, f client.Folder) {
	e.say("%s (%s): %s", f.Dir, f.ScopeName, marks(
		string(f.State),
		when(f.ReadOnly, "read only"),
		when(f.State != client.FolderRemoved, count(f.Files, "file")),
		when(f.Pending > 0, fmt.Sprintf("%d to go", f.Pending)),
		when(f.Unsaved > 0, fmt.Sprintf("%d not backed up yet", f.Unsaved)),
	))
	switch f.State {
	case client.FolderPaused:
		e.say("  ! %s", f.Reason)
	case client.FolderRemoved:
		e.say("  ! Access has ended, and the synced files are gone. Any files left are your own unsent work.")
	default:
	}
	for _, problem := range f.Problems {
		e.say("  ! %s: %s", problem.Path, problem.Message)
	}
	if f.MoreProblems > 0 {
		e.say("  ! and %d more", f.MoreProblems)
	}
}

type folderRemoveCmd struct {
	Dir string `arg:"" type:"path"`
}

func (r folderRemoveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if err := c.RemoveFolder(ctx, r.Dir); err != nil {
		return err
	}
	return e.done("%s is no longer synced. Its files stay, and so do the documents.", r.Dir)
}

type folderAllowCmd struct {
	Path string `arg:"" type:"path" help:"A held file, or a directory of them."`
}

func (a folderAllowCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	allowed, err := c.AllowFile(ctx, a.Path)
	if err != nil {
		return err
	}
	return e.result(allowed, func() { e.say("Sending %s.", count(allowed.Files, "file")) })
}

type folderDiscardCmd struct {
	Path string `arg:"" type:"path" help:"A held file, or a directory of them."`
	Yes  bool   `short:"y" help:"Do not ask."`
}

func (d folderDiscardCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if !d.Yes && !isTerminal(e.Stdin) {
		return usage("pass --yes to delete the held files, with whatever only they have", "nothing was changed: there is no terminal to confirm at")
	} else if !d.Yes {
		if err := e.confirm(ctx, "Delete the held files, with whatever only they have?"); err != nil {
			return err
		}
	}
	dropped, err := c.DiscardFile(ctx, d.Path)
	if err != nil {
		return err
	}
	return e.result(dropped, func() { e.say("Discarded %s.", count(dropped.Files, "change")) })
}
