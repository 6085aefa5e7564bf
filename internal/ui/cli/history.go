package cli

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"harborline/client"
)

type logCmd struct {
	Doc   docArg `arg:"" complete:"doc"`
	All   bool   `help:"Give each save of a spell of typing its own line, as --json does."`
	Limit uint   `short:"n" placeholder:"N" help:"Stop after the N newest versions."`
}

// Run prints each page as it comes, so that neither the wait nor the memory follows the length of the history.
func (l logCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	out, left := logPrinter{jsonPages: jsonPages[client.Version]{env: e}, all: l.All}, cmp.Or(l.Limit, math.MaxUint)
	for page, err := range c.LogPages(ctx, l.Doc.Doc, int(min(left, firstLogPage))) {
		if err != nil {
			return err
		}
		page = page[:min(uint(len(page)), left)]
		if err := out.page(page); err != nil {
			return err
		} else if left -= uint(len(page)); left == 0 {
			break
		}
	}
	out.flush()
	return out.end()
}

// jsonPages prints as one list what comes in pages.
type jsonPages[Entry any] struct {
	*env
	begun bool
}

func (p *jsonPages[Entry]) add(page []Entry) error {
	encoded, err := marshal(page)
	if err == nil && len(page) > 0 {
		p.write(cmp.Or(when(p.begun, ","), "[") + string(printableJSON(encoded[1:len(encoded)-1])))
		p.begun = true
	}
	return cmp.Or(err, p.writeErr)
}

func (p *jsonPages[Entry]) end() error {
	if p.json {
		p.write(when(!p.begun, "[") + "]\n")
	}
	return p.writeErr
}

// logPrinter prints a history that comes in pages.
type logPrinter struct {
	jsonPages[client.Version]
	all bool
	// rows wait while the last of them may be a spell that goes on in the next page.
	rows   []client.Version
	saves  map[string]int
	people map[string][]string
}

func (p *logPrinter) page(versions []client.Version) error {
	if len(versions) == 0 {
		return nil
	}
	if p.json {
		return p.add(versions)
	}
	if p.saves == nil {
		p.saves, p.people = map[string]int{}, map[string][]string{}
	}
	open := false
	for _, v := range versions {
		if open = !p.all && (v.Typed || v.Action == client.Merged); open {
			if p.saves[v.Spell]++; v.Typed && !slices.Contains(p.people[v.Spell], authorOf(v)) {
				p.people[v.Spell] = append(p.people[v.Spell], authorOf(v))
			}
		}
		if !open || v.Version == v.Spell {
			p.rows = append(p.rows, v)
		}
	}
	var unfinished []client.Version
	if n := len(p.rows); open && n > 0 {
		p.rows, unfinished = p.rows[:n-1], slices.Clone(p.rows[n-1:])
	}
	p.flush()
	p.rows = unfinished
	return p.writeErr
}

func (p *logPrinter) flush() {
	if len(p.rows) == 0 {
		return
	}
	table(p.env, p.rows, "", func(v client.Version) []string {
		if n := p.saves[v.Version]; n > 1 {
			v.AuthorName, v.Action = cmp.Or(strings.Join(p.people[v.Version], ", "), v.AuthorName), client.Action(count(n, "save"))
		}
		return versionRow(v)
	})
}

func authorOf(v client.Version) string { return cmp.Or(v.AuthorName, short(v.Author)) }

func versionRow(v client.Version) []string {
	return []string{short(v.Version), timestamp(v.Time), authorOf(v), size(v.Size), v.Path, marks(
		when(v.Current, "current"),
		strings.ReplaceAll(string(v.Action), "_", " "),
		when(v.Deleted && v.Action != client.MovedAway, "deleted"),
		when(v.SetAside, "set aside"),
		when(v.Disputed, "disputed"),
		when(v.LeftBehind && !v.CrossedDeletion, "left behind by a move"),
		when(v.CrossedDeletion, "left behind by a deletion"),
		when(v.Locked && !v.Damaged, "no key yet"),
		when(v.Damaged, "damaged"),
		when(!v.State.Reached(client.Saved), "not backed up yet"),
		when(v.Comment != "", "comment: "+strconv.Quote(v.Comment)),
	)}
}

// fullVersion expands the start of a version's ID, as log prints it. It leaves "" alone.
func fullVersion(ctx context.Context, c *client.Client, doc client.Doc, start string) (string, error) {
	if start == "" || len(start) >= 64 {
		return start, nil
	}
	var versions []client.Version
	for page, err := range c.LogPages(ctx, doc, client.MaxPage) {
		if err != nil {
			return "", err
		}
		versions = append(versions, slices.DeleteFunc(page, func(v client.Version) bool { return !strings.HasPrefix(v.Version, strings.ToLower(start)) })...)
	}
	v, err := pickVersion(versions, start, "log "+doc.String())
	return v.Version, err
}

// pickVersion finds the one version whose ID begins with start. listedBy is the command that shows them.
func pickVersion(versions []client.Version, start, listedBy string) (client.Version, error) {
	var found client.Version
	for _, v := range versions {
		if !strings.HasPrefix(v.Version, strings.ToLower(start)) {
			continue
		}
		if found.Version != "" {
			return found, client.Errorf(client.CodeAmbiguous, "several versions start with %q", start).
				WithHint("give more of the ID, from `harborline --json %s`", listedBy)
		}
		found = v
	}
	if found.Version == "" {
		return found, client.Errorf(client.CodeNotFound, "no version starts with %q", start).WithHint("see `harborline %s`", listedBy)
	}
	return found, nil
}

type restoreCmd struct {
	Doc     docArg `arg:"" complete:"doc"`
	Version string `arg:"" help:"A version from \"harborline log\", or the start of one."`
	Yes     bool   `short:"y" help:"Do not ask before new readers get it."`
	waitFlags
}

func (r restoreCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	version, err := fullVersion(ctx, c, r.Doc.Doc, r.Version)
	if err != nil {
		return err
	}
	return e.written(withConsent(ctx, e, consentFlags{Yes: r.Yes}, func(consent client.Consent, _ string) (client.Written, error) {
		opts := r.options()
		opts.Consent = consent
		return during(e, "Restoring", func() (client.Written, error) { return c.Restore(ctx, r.Doc.Doc, version, opts) })
	}))
}

type setAsideCmd struct {
	List    setAsideListCmd    `cmd:"" default:"withargs" help:"List the versions that wait for review."`
	Accept  setAsideAcceptCmd  `cmd:"" help:"Take the changes of one into the current text."`
	Decline setAsideDeclineCmd `cmd:"" help:"Leave the document as it is. The version stays in its history."`
}

type setAsideListCmd struct {
	Scope string `arg:"" optional:"" complete:"scope"`
}

func (l setAsideListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	versions, err := c.SetAside(ctx, l.Scope)
	if err != nil {
		return err
	}
	return list(e, versions, "Nothing is set aside.", versionRow)
}

// review is the arguments of a decision about a set-aside version.
type review struct {
	Version     string `arg:"" optional:"" help:"A version from \"harborline inbox set-aside list\", or the start of one."`
	AllDisputed string `placeholder:"SCOPE" complete:"scope" help:"Decide so on every disputed version in a space or group, in place of one version."`
	Yes         bool   `short:"y" help:"Do not ask before deciding on all, or before new readers get it."`
	waitFlags
}

type (
	setAsideAcceptCmd  struct{ review }
	setAsideDeclineCmd struct{ review }
)

func (a setAsideAcceptCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return a.decide(ctx, e, c, "Accepting", c.Accept)
}

func (d setAsideDeclineCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return d.decide(ctx, e, c, "Declining", c.Decline)
}

func (r review) decide(ctx context.Context, e *env, c *client.Client, doing string,
	op func(context.Context, client.Doc, string, client.WriteOptions) (client.Written, error),
) error {
	if (r.Version == "") == (r.AllDisputed == "") {
		return usage("`harborline inbox set-aside list` shows the versions", "give either a version or --all-disputed SCOPE")
	}
	versions, err := c.SetAside(ctx, r.AllDisputed)
	if err != nil {
		return err
	}
	decide := func(v client.Version) (client.Written, error) {
		return withConsent(ctx, e, consentFlags{Yes: r.Yes}, func(consent client.Consent, _ string) (client.Written, error) {
			opts := r.options()
			opts.Consent = consent
			return during(e, doing, func() (client.Written, error) {
				return op(ctx, client.Doc{Scope: v.Scope, Resource: v.Resource}, v.Version, opts)
			})
		})
	}
	if r.Version != "" {
		v, err := pickVersion(versions, r.Version, "inbox set-aside list")
		if err != nil {
			return err
		}
		return e.written(decide(v))
	}
	versions = slices.DeleteFunc(versions, func(v client.Version) bool { return !v.Disputed })
	if err := r.confirmAll(ctx, e, doing, versions); err != nil {
		return err
	}
	decided := []client.Written{}
	for _, v := range latest(versions) {
		written, err := decide(v)
		if err != nil {
			return err
		}
		decided = append(decided, written)
	}
	return e.result(decided, func() { e.say("Decided on %s.", count(len(decided), "disputed version")) })
}

// confirmAll shows what one decision is about to cover, and asks.
func (r review) confirmAll(ctx context.Context, e *env, doing string, versions []client.Version) error {
	for _, v := range versions {
		e.note("%s", strings.Join(versionRow(v), "  "))
	}
	if r.Yes || len(versions) == 0 {
		return nil
	}
	e.note("Any of these may be from after its author's removal, whatever its date. `harborline get --version` reads one.")
	return e.confirm(ctx, doing+" "+count(len(versions), "disputed version")+". Go ahead?")
}

// latest leaves out those that another builds on, since a decision covers a version's ancestors.
func latest(versions []client.Version) []client.Version {
	followed := map[string]bool{}
	for _, v := range versions {
		for _, parent := range v.Parents {
			followed[parent] = true
		}
	}
	return slices.DeleteFunc(versions, func(v client.Version) bool { return followed[v.Version] })
}
