package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"

	"harborline/load/report"
)

type mergeCommand struct {
	Summaries []string `arg:"" help:"One summary from each machine."`
	output
}

func (c *mergeCommand) Run() (err error) {
	summaries := make([]report.Summary, len(c.Summaries))
	for i, path := range c.Summaries {
		if summaries[i], err = report.ReadSummary(path); err != nil {
			return usageError{err}
		}
	}
	return c.present(summaries)
}

// output holds the flags that say where a report goes.
type output struct {
	JSON bool   `name:"json" help:"Print the report as JSON."`
	HTML string `name:"html" help:"Also write the report as a page, with a plot of latency over time." placeholder:"FILE"`
}

func (o output) present(summaries []report.Summary) error {
	r, err := report.Merge(summaries)
	if err != nil {
		return err
	}
	if o.JSON {
		err = json.NewEncoder(os.Stdout).Encode(r)
	} else {
		err = r.WriteText(os.Stdout)
	}
	if o.HTML != "" {
		var page bytes.Buffer
		err = errors.Join(err, r.WriteHTML(&page), os.WriteFile(o.HTML, page.Bytes(), 0o644))
	}
	if err == nil && !r.Passed {
		return errNotPassed
	}
	return err
}
