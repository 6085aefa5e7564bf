package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"harborline/client"
)

type eraseCmd struct {
	Doc     docArg `arg:"" complete:"doc"`
	Version string `placeholder:"V" help:"Erase only this version, from \"harborline log\". Later ones stay readable."`
	erasingFlags
}

func (x eraseCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	req := client.EraseRequest{Doc: x.Doc.Doc, Version: x.Version, Waiting: x.waiting()}
	return x.run(ctx, e, func(dryRun bool) (client.Erased, error) {
		req.DryRun = dryRun
		erased, err := c.Erase(ctx, req)
		req.Doc.Resource, req.Version = erased.Resource, erased.Version // What was shown is what goes, whatever takes its path meanwhile.
		return erased, err
	})
}

type deleteScopeCmd struct {
	Scope string `arg:"" complete:"scope"`
	erasingFlags
}

func (x deleteScopeCmd) run(ctx context.Context, e *env, c *client.Client, space bool) error {
	scope, err := c.Resolve(ctx, x.Scope)
	if err != nil {
		return err
	}
	if isSpace := scope.Scope == scope.Space; isSpace != space {
		return client.Errorf(client.CodeInvalid, "%q is %s", x.Scope, cmp.Or(when(isSpace, "a whole space"), "not a whole space")).
			WithHint("`harborline space delete` deletes a space, and `harborline group delete` a group")
	}
	return x.erasingFlags.run(ctx, e, func(dryRun bool) (client.Erased, error) {
		return c.DeleteScope(ctx, client.DeleteScopeRequest{Scope: scope.Scope, DryRun: dryRun, Waiting: x.waiting()})
	})
}

type (
	spaceDeleteCmd struct{ deleteScopeCmd }
	groupDeleteCmd struct{ deleteScopeCmd }
)

func (x spaceDeleteCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return x.run(ctx, e, c, true)
}

func (x groupDeleteCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return x.run(ctx, e, c, false)
}

// erasingFlags belong to a command that destroys something.
type erasingFlags struct {
	confirmFlags
	waitingFlags
}

// run shows what would go, asks, and erases it.
func (f erasingFlags) run(ctx context.Context, e *env, erase func(dryRun bool) (client.Erased, error)) error {
	if f.DryRun || !f.Yes {
		preview, err := erase(true)
		if err != nil {
			return err
		} else if f.DryRun {
			return e.result(preview, func() { describeErased(e.say, preview, "Would erase", "Would withdraw") })
		}
		describeErased(e.note, preview, "Would erase", "Would withdraw")
		if err := e.confirm(ctx, "Destroy it on every peer? This cannot be undone."); err != nil {
			return err
		}
	}
	done, err := during(e, "Erasing", func() (client.Erased, error) { return erase(false) })
	return changed(err, func() error {
		return e.result(done, func() {
			describeErased(e.say, done, "Erased", "Withdrew")
			e.say("%s", describeErasure(done.Erasure, cmp.Or(when(len(done.Stays) > 0, "erased the rest"), "erased it")))
		})
	})
}

func describeErased(line func(string, ...any), x client.Erased, erase, withdraw string) {
	name := x.ScopePath + ":" + cmp.Or(x.Path, short(x.Resource))
	switch {
	case x.Resource == "":
		line("%s %s and the groups in it: %s, %s.", erase, x.ScopePath, count(x.Documents, "document"), count(x.Versions, "version"))
	case x.Documents == 0:
		line("%s version %s of %s.", erase, short(x.Version), name)
	default:
		line("%s %s, with its history of %s.", erase, name, count(x.Versions, "version"))
	}
	for _, scope := range x.MovedFrom {
		line("That includes its history and comments in %s, from where it was moved.", scope)
	}
	for _, path := range x.Withdrawn {
		line("%s the public copy %s. Outsiders may have kept it.", withdraw, path)
	}
	for _, scope := range x.Closes {
		line("Its members lose the access that it gave them to %s.", scope)
	}
	for _, what := range x.Stays {
		line("Not erased: %s.", what)
	}
}

// describeErasure says how far an erasure has come, and in the end that every peer has done something.
func describeErasure(x client.Erasure, done string) string {
	var pending []string
	for _, h := range x.Pending[:min(len(x.Pending), maxListedPeople)] {
		pending = append(pending, fmt.Sprintf("%s (%s)", cmp.Or(h.Name, when(h.Host, "a host"), "a device"), short(h.Device)))
	}
	if more := len(x.Pending) - len(pending); more > 0 {
		pending = append(pending, fmt.Sprintf("%d more", more))
	}
	state := cmp.Or(when(x.Confirmed, "Confirmed."), "Not confirmed yet.")
	guests := when(x.Guests, " A guest's device does not report, and keeps its copy until it is online and has heard.")
	switch {
	case x.Refused:
		return "Refused: nothing was destroyed."
	case x.Disputed:
		return "Not decided yet. It will be refused, unless a host that has yet to answer has already erased it."
	case len(x.KeptFor) > 0:
		return state + " Part of it stays on every peer, for the sake of version " + short(x.KeptFor[0]) + ", which builds on it. Erase that version too."
	case len(pending) > 0:
		return state + " Yet to erase it, when next online: " + strings.Join(pending, ", ") + "." + guests
	case x.HostsOnly:
		return state + " Every host has " + done + ". In a space this large, devices do not report."
	case x.Guests:
		return state + " Every host and member has " + done + "." + guests
	}
	return state + " Every peer has " + done + "."
}

type erasuresCmd struct {
	Space string `arg:"" complete:"scope"`
}

func (x erasuresCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	erasures, err := c.Erasures(ctx, x.Space)
	if err != nil {
		return err
	}
	space, err := statusOfSpace(ctx, c, x.Space)
	if err != nil {
		return err
	}
	return e.result(erasures, func() {
		table(e, erasures, "You have erased nothing there.", func(x client.ListedErasure) []string {
			return []string{short(x.ID), x.ScopePath, describeErasure(x.Erasure, "carried it out")}
		})
		for _, doc := range space.Unerased {
			e.say("%q still has a text that was erased where it was moved from or to. `harborline erase` destroys it here too.", doc)
		}
		for _, group := range space.Undeleted {
			e.say("Not erased: the group %q, of which the deletion did not know. `harborline group delete %s` destroys it too.", group.Path, group.Scope)
		}
	})
}

func statusOfSpace(ctx context.Context, c *client.Client, name string) (client.SpaceStatus, error) {
	scope, err := c.Resolve(ctx, name)
	if err != nil {
		return client.SpaceStatus{}, err
	}
	status, err := c.Status(ctx)
	for _, space := range status.Spaces {
		if space.Space == scope.Space {
			return space, nil
		}
	}
	return client.SpaceStatus{}, err
}

type keepCmd struct {
	Space string `arg:"" complete:"scope"`
	Days  string `arg:"" optional:"" help:"A number of days, or all. Setting it takes an owner."`
	Yes   bool   `short:"y" help:"Do not ask."`
}

func (k keepCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	kept, err := k.ask(ctx, e, c)
	if err != nil {
		return err
	}
	return e.result(kept, func() {
		if kept.Days == 0 {
			e.say("Earlier versions are kept for good, but for the saves within a spell of typing.")
		} else {
			e.say("An earlier version is erased %s after it was superseded.", count(kept.Days, "day"))
		}
	})
}

func (k keepCmd) ask(ctx context.Context, e *env, c *client.Client) (client.Retention, error) {
	req := client.Retention{Space: k.Space}
	var err error
	switch k.Days {
	case "":
		return c.Retention(ctx, k.Space)
	case "all":
	default:
		if req.Days, err = strconv.Atoi(strings.TrimSuffix(k.Days, "d")); err != nil || req.Days < 1 {
			return req, usage("write a number of days, such as 90; or all", "%q is not a number of days", k.Days)
		} else if !k.Yes {
			err = e.confirm(ctx, "Destroy, from now on, the versions that were superseded more than "+count(req.Days, "day")+" ago? This cannot be undone.")
		}
	}
	if err != nil {
		return req, err
	}
	return c.SetRetention(ctx, req)
}
