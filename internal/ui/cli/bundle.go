package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"harborline/client"
	"harborline/internal/base/osfile"
)

type bundleCmd struct {
	Export bundleExportCmd `cmd:"" help:"Write all of a space that one colleague may hold to a file, which only their devices can open."`
	Import bundleImportCmd `cmd:"" help:"Take in a bundle that a colleague made for you."`
}

type bundleExportCmd struct {
	Space  string `arg:"" complete:"scope"`
	Who    string `arg:"" complete:"who"`
	Output string `short:"o" required:"" type:"path" placeholder:"FILE" help:"The file to write."`
}

func (x bundleExportCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.allPasted([]string{x.Who})
	if err != nil {
		return err
	}
	made, err := c.ExportBundle(ctx, client.BundleRequest{Space: x.Space, Who: who[0]})
	if err != nil {
		return err
	}
	defer made.Close()
	if err := saveAs(x.Output, bundleName, made); err != nil {
		return err
	}
	if err := flushSaved(x.Output, bundleName); err != nil {
		return fileError("write", err)
	}
	return e.done("Wrote the bundle. They take it in with `harborline bundle import FILE`.")
}

// bundleName is that of a bundle that is saved into a directory.
const bundleName = "harborline.bundle"

// flushSaved puts what saveAs wrote on the disk, which may be a stick that is about to be pulled out.
func flushSaved(file, name string) error {
	if info, err := os.Stat(file); err == nil && info.IsDir() {
		file = filepath.Join(file, name)
	} else if err != nil || !info.Mode().IsRegular() {
		return err
	}
	f, err := os.OpenFile(file, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(f.Sync(), f.Close(), osfile.SyncDir(filepath.Dir(file)))
}

type bundleImportCmd struct {
	File string `arg:"" help:"A file from \"bundle export\", or - for stdin."`
}

func (i bundleImportCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	f, err := e.open(i.File)
	if err != nil {
		return err
	}
	defer f.Close()
	got, err := during(e, "Importing", func() (client.BundleImported, error) { return c.ImportBundle(ctx, f) })
	if err != nil {
		return fileError("read", err)
	}
	return e.result(got, func() {
		e.say("Added %s and %s of access.", count(got.Versions, "version"), count(got.Records, "record"))
		if got.LeftOut > 0 {
			e.say("! Left out %s: erased, no longer yours to hold, lacking something that they build on, or past the room on this device.", count(got.LeftOut, "version"))
		}
	})
}
