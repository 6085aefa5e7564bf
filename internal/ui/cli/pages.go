package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harborline/client"
)

type redactPagesCmd struct {
	Doc    docArg   `arg:"" complete:"doc" help:"SCOPE:PATH of a PDF, a scan or a photo."`
	Find   []string `sep:"none" placeholder:"NAME" help:"Black out this name wherever it shows. @FILE or - reads names, one to a line, which keeps them out of the shell's history."`
	Box    []boxArg `sep:"none" placeholder:"PAGE:LEFT,TOP,WIDTH,HEIGHT" help:"Black out this part of a page, in percent of the page from its top left corner."`
	As     string   `placeholder:"PATH" help:"The copy's path in the same scope (default: \"Redacted copy.pdf\" beside the original)."`
	DryRun bool     `help:"List where the names stand, and change nothing."`
	Yes    bool     `short:"y" help:"Do not ask about what was found."`
	waitFlags
}

func (redactPagesCmd) Help() string {
	return "The copy is a new PDF of pictures of the pages. It has no text, metadata or attachment of the original, which stays as it is. " +
		"With no name and no box, it only lacks what the pages do not show, such as words under a black box. Look at it before you publish it."
}

type boxArg struct{ client.Box }

func (b *boxArg) UnmarshalText(text []byte) error {
	bare := strings.NewReplacer(" ", "", "%", "").Replace(string(text))
	if _, err := fmt.Sscanf(bare+"\n", "%d:%g,%g,%g,%g\n", &b.Page, &b.Left, &b.Top, &b.Width, &b.Height); err != nil || !(max(b.Left, b.Top, b.Width, b.Height) <= 100) {
		return fmt.Errorf("%q is no box: write a page and four numbers up to 100, such as 2:10,25,30,4", text)
	}
	b.Left, b.Top, b.Width, b.Height = b.Left/100, b.Top/100, b.Width/100, b.Height/100
	return nil
}

func (r redactPagesCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	req := client.RedactPagesRequest{Doc: r.Doc.Doc, As: r.As, Wait: r.Wait, Timeout: client.Duration(r.options().Timeout)}
	for _, b := range r.Box {
		req.Boxes = append(req.Boxes, b.Box)
	}
	if len(r.Find) > 0 || r.DryRun {
		found, err := r.find(ctx, e, c)
		if err != nil {
			return err
		} else if r.DryRun {
			return r.report(e, found)
		} else if err := r.agree(ctx, e, found); err != nil {
			return err
		}
		for _, mark := range found.Marks {
			req.Boxes = append(req.Boxes, mark.Box)
		}
		req.Version = found.Version
	}
	return e.written(during(e, "Drawing the pages", func() (client.Written, error) { return c.RedactPages(ctx, req) }))
}

func (r redactPagesCmd) find(ctx context.Context, e *env, c *client.Client) (client.FoundOnPages, error) {
	req := client.FindOnPagesRequest{Doc: r.Doc.Doc}
	texts, err := e.allPasted(r.Find)
	if err != nil {
		return client.FoundOnPages{}, err
	}
	for line := range strings.Lines(strings.Join(texts, "\n")) {
		if name := strings.TrimSpace(line); name != "" {
			req.Names = append(req.Names, name)
		}
	}
	return during(e, "Searching the pages", func() (client.FoundOnPages, error) { return c.FindOnPages(ctx, req) })
}

func markRow(m client.Mark) []string {
	b := m.Box
	return []string{fmt.Sprintf("%d:%.2f,%.2f,%.2f,%.2f", b.Page, 100*b.Left, 100*b.Top, 100*b.Width, 100*b.Height), m.Text}
}

func (r redactPagesCmd) report(e *env, found client.FoundOnPages) error {
	for _, name := range found.Missing {
		e.note("%q was found nowhere.", name)
	}
	if len(found.Unread) > 0 {
		e.note("%s.", describeUnread(found.Unread))
	}
	return e.result(found, func() { table(e, found.Marks, "Nothing would be blacked out.", markRow) })
}

// agree refuses a search that may have left a name standing, unless the user has put a box on each page that was not read.
func (r redactPagesCmd) agree(ctx context.Context, e *env, found client.FoundOnPages) error {
	unread := slices.DeleteFunc(slices.Clone(found.Unread), func(page int) bool {
		return slices.ContainsFunc(r.Box, func(b boxArg) bool { return b.Page == page })
	})
	switch {
	case len(unread) > 0:
		return client.Errorf(client.CodeUnavailable, "no copy was made. %s", describeUnread(unread)).
			WithHint("install Tesseract, or look at those pages and give a --box for each; the web app lets you draw boxes")
	case len(found.Missing) > 0:
		return client.Errorf(client.CodeNotFound, "no copy was made: %q was found nowhere", found.Missing[0]).
			WithHint("try a part of the name, or cover it with --box")
	case r.Yes:
		return nil
	}
	for _, mark := range found.Marks {
		e.note("  Page %d: %s", mark.Box.Page, mark.Text)
	}
	return e.confirm(ctx, fmt.Sprintf("Make a copy with %s blacked out?", count(len(found.Marks), "place")))
}

func describeUnread(pages []int) string {
	numbers := make([]string, len(pages))
	for i, page := range pages {
		numbers[i] = strconv.Itoa(page)
	}
	return "The pictures on these pages were not searched: " + strings.Join(numbers, ", ")
}
