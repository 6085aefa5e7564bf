package cli

import (
	"cmp"
	"context"

	"harborline/internal/app/local/home"
	"harborline/internal/base/atrest"
)

type unsavedCmd struct {
	Output string `short:"o" type:"path" placeholder:"DIR" help:"Copy it all into this folder, as plain files."`
	unlockFlags
}

func (u unsavedCmd) Run(ctx context.Context, e *env) error {
	dir, err := e.homeDir()
	if err != nil {
		return err
	}
	passphrase, err := u.unlock(ctx, e, dir)
	if err != nil {
		return err
	}
	h, err := home.Open(dir)
	if err != nil {
		return err
	}
	work, err := h.Unsaved(passphrase)
	if err != nil {
		return err
	}
	names, damaged, err := work.Check()
	if err != nil {
		return fileError("read", err)
	}
	if u.Output != "" {
		for i, name := range names {
			if names[i], err = work.CopyTo(atrest.Tree{Dir: u.Output}, name); err != nil {
				return fileError("write", err)
			}
		}
		e.note("Copied %s to %s.", count(len(names), "file"), u.Output)
		if len(damaged) == 0 {
			e.note("Delete %s once you no longer need it there.", work.Dir)
		}
	}
	if len(names) == 0 && len(damaged) > 0 {
		return home.DamagedWork(damaged)
	}
	err = list(e, names, "No unsaved work is kept here.", func(name string) []string { return []string{name} })
	return cmp.Or(err, home.DamagedWork(damaged))
}
