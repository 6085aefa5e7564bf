package cli

import (
	"cmp"
	"context"
	"strings"
	"time"

	"harborline/client"
)

type spaceCmd struct {
	Create     spaceCreateCmd `cmd:"" help:"Make a space that you own."`
	List       spaceListCmd   `cmd:"" default:"1" help:"List the spaces."`
	Rename     renameCmd      `cmd:"" help:"Rename a space for all its members."`
	Keep       keepCmd        `cmd:"" help:"Show or set how long earlier versions are kept."`
	Delete     spaceDeleteCmd `cmd:"" help:"Destroy all its documents on every peer. It takes an owner."`
	Lease      leaseCmd       `cmd:"" help:"Show or set how long a peer that is cut off from the hosts goes on serving."`
	FollowList spaceFollowCmd `cmd:"" help:"Show or set whether the keepers' suspensions reach it."`
}

type spaceCreateCmd struct {
	Name           string   `arg:""`
	Host           []string `placeholder:"CARD" sep:"none" xor:"hosts" help:"A community peer to host it. Repeatable. Default: pick from the directory."`
	NoHosts        bool     `xor:"hosts,offline" help:"Keep it on its members' devices only."`
	PrepareOffline bool     `xor:"offline" help:"Prepare it for an internet shutdown of 14 days. A removal can then take as long."`
	Owner          []string `placeholder:"WHO" sep:"none" complete:"who" help:"A further owner. Repeatable."`
	Trustee        []string `placeholder:"WHO" sep:"none" complete:"who" help:"One of those who decide about owners, and can replace you if you are gone. Repeatable."`
	Need           int      `placeholder:"N" help:"How many trustees must agree. Default: more than half."`
}

func (s spaceCreateCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	hosts, err := e.allPasted(s.Host)
	if err != nil {
		return err
	}
	owners, err := e.allPasted(s.Owner)
	if err != nil {
		return err
	}
	trustees, err := e.allPasted(s.Trustee)
	if err != nil {
		return err
	}
	space, err := during(e, "Finding hosts", func() (client.Space, error) {
		return c.CreateSpace(ctx, client.SpaceRequest{Name: s.Name, Hosts: hosts, NoHosts: s.NoHosts, Owners: owners, Trustees: client.Quorum{People: trustees, Need: s.Need}})
	})
	return changed(err, func() error {
		if len(space.Hosts) == 0 && !s.NoHosts {
			e.note("No host was found, so a write is saved only once another member is online. `harborline status` shows what this peer knows of the network. One that has a list of members hosts only for those.")
		}
		if placed, err := c.Hosts(ctx, space.Space); err == nil { // The space has been made whatever this says.
			warnOfProvider(e, placed)
		}
		return cmp.Or(e.result(space, func() { e.say("Created the space %s (%s).", space.Name, short(space.Space)) }), offerToPrepare(ctx, e, c, space, s.PrepareOffline))
	})
}

type spaceListCmd struct{}

func (spaceListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	spaces, err := c.Spaces(ctx)
	if err != nil {
		return err
	}
	return list(e, spaces, "No spaces yet. Make one with `harborline space create NAME`.", func(s client.Space) []string {
		return []string{cmp.Or(s.Name, "-"), string(s.Level), s.Space}
	})
}

type renameCmd struct {
	Scope string `arg:"" complete:"scope"`
	Name  string `arg:"" help:"The new name."`
}

func (r renameCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	scope, err := c.Rename(ctx, r.Scope, r.Name)
	if err != nil {
		return err
	}
	return e.result(scope, func() { e.say("It is now %s.", scope.Path) })
}

type groupCmd struct {
	Create groupCreateCmd `cmd:"" help:"Make a group. Members of the space do not see into it."`
	List   groupListCmd   `cmd:"" help:"List the scopes of a space, or of all."`
	Rename renameCmd      `cmd:"" help:"Rename a group for all its readers."`
	Delete groupDeleteCmd `cmd:"" help:"Destroy its documents, and those of the groups in it, on every peer. It takes an owner."`
}

type groupCreateCmd struct {
	Scope string `arg:"" complete:"scope" help:"SPACE/GROUP, or deeper."`
}

func (g groupCreateCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	scope, err := c.CreateGroup(ctx, g.Scope)
	return changed(err, func() error { return e.result(scope, func() { e.say("Created the group %s.", scope.Path) }) })
}

type groupListCmd struct {
	Space string `arg:"" optional:"" complete:"scope"`
}

func (g groupListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	scopes, err := c.Scopes(ctx, g.Space)
	if err != nil {
		return err
	}
	return list(e, scopes, "No spaces yet.", func(s client.Scope) []string { return []string{s.Path, string(s.Level), s.Scope} })
}

type joinCmd struct {
	Link    []string      `arg:"" help:"The link that invite or grant printed, or @FILE, or - for stdin."`
	Timeout time.Duration `default:"10s" help:"How long to wait for the space. The peer keeps trying afterwards."`
	Cancel  bool          `help:"Stop trying for a space that has not arrived. Takes its link, or its ID from \"status\"."`
}

func (j joinCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	link, err := e.pasted(strings.Join(j.Link, " "))
	if err != nil {
		return err
	}
	if j.Cancel {
		if err := c.CancelJoin(ctx, link); err != nil {
			return err
		}
		return e.done("This peer no longer asks for that space.")
	}
	return join(e, func() (client.Joined, error) {
		return c.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(j.Timeout)})
	})
}

func join(e *env, follow func() (client.Joined, error)) error {
	joined, err := during(e, "Joining", follow)
	if err != nil {
		return err
	}
	return e.result(joined, func() {
		if joined.Waiting {
			e.say("Accepted. It completes by itself once the inviter's device is online; `harborline invite list` shows the outcome.")
			return
		}
		e.say("Joined %s.", cmp.Or(joined.Cooperative, joined.Name, joined.Space))
	})
}
