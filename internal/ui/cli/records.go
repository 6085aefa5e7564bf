package cli

import (
	"context"
	"strings"

	"harborline/client"
)

type recordsCmd struct {
	Export recordsExportCmd `cmd:"" help:"Print a space's authority records, one on each line."`
	Import recordsImportCmd `cmd:"" help:"Add exported records, in any order."`
}

type recordsExportCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (x recordsExportCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if !e.json {
		return c.ExportRecords(ctx, x.Space, e.Stdout)
	}
	var lines strings.Builder
	if err := c.ExportRecords(ctx, x.Space, &lines); err != nil {
		return err
	}
	return e.result(strings.Fields(lines.String()), nil)
}

type recordsImportCmd struct {
	File string `arg:"" help:"A file from \"records export\", or - for stdin."`
}

func (i recordsImportCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	f, err := e.open(i.File)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := client.CheckRecordsSize(e.sizeOf(i.File)); err != nil {
		return err
	}
	imported, err := during(e, "Importing", func() (client.RecordsImported, error) { return c.ImportRecords(ctx, decodeText(f)) })
	if err != nil {
		return fileError("read", err)
	}
	if imported.Added+imported.Known == 0 {
		return client.Errorf(client.CodeInvalid, "the file has no records").WithHint("run `harborline records export SPACE` again")
	}
	return e.result(imported, func() { e.say("Added %s; %d already held.", count(imported.Added, "record"), imported.Known) })
}
