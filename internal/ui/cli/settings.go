package cli

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"harborline/client"
)

type settingsCmd struct {
	FollowStrangers *bool    `negatable:"" help:"Join a space as soon as anyone grants access, without asking."`
	Budget          *sizeArg `placeholder:"SIZE" help:"The most for this device to store, such as 500MB; past it, it keeps only pinned and recent documents. 0 for as much as fits."`
	Neighbours      *bool    `negatable:"" help:"Exchange backlogs with colleagues' devices, so that everyone catches up sooner. It is on by default."`
	NeighbourRate   *sizeArg `placeholder:"SIZE" help:"The most to send them in a second; 0 for the default of 2MB."`
	PhoneApp        *string  `placeholder:"URL" help:"Where your cooperative serves the phone app, so that invitations can open it; or \"\"."`
	Provider        *string  `placeholder:"NAME" help:"On a community peer: whom its machine is rented from, so that no space depends on one provider; or \"\" for its address's network."`
	Name            *string  `placeholder:"NAME" help:"On a community peer: who runs it, for the directory."`
	Contact         *string  `placeholder:"TEXT" help:"How to reach them. Anyone who can reach the network can read both."`
	HostFor         []string `placeholder:"WHO" sep:"none" complete:"who" help:"Host only the spaces of these owners; or \"members\", \"anyone\" or \"nobody\". Repeatable."`
	Refuse          []string `placeholder:"WHO" sep:"none" complete:"who" help:"Take no spaces or writes of these owners, and serve none of their public pages; or \"nobody\". Repeatable."`
	Quota           *sizeArg `placeholder:"SIZE" help:"The most to store in all, such as 200GB; 0 for no cap."`
	SpaceQuota      *sizeArg `placeholder:"SIZE" help:"The most to store for one space; 0 for no cap."`
}

// sizeArg is a number of bytes, with or without a unit.
type sizeArg int64

func (s *sizeArg) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	// A comma means thousands to some people and decimals to others.
	if err != nil || n > math.MaxInt64 || slices.Contains(text, ',') {
		return errors.New(strconv.Quote(string(text)) + " is not a size; write one such as 500MB or 1.5TB")
	}
	*s = sizeArg(n)
	return nil
}

func (s settingsCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	for _, people := range []*[]string{&s.HostFor, &s.Refuse} {
		var err error
		if *people, err = e.allPasted(*people); err != nil {
			return err
		}
	}
	settings, err := c.Settings(ctx)
	if err != nil {
		return err
	}
	if s.apply(&settings) {
		if settings, err = c.SetSettings(ctx, settings); err != nil {
			return err
		}
	}
	return e.result(settings, func() {
		policy := settings.Policy
		hostFor := cmp.Or(when(policy.Draining, "nobody, while it drains"), when(!policy.Restricted && policy.ForAnyone, "anyone"),
			when(!policy.Restricted, "members, or anyone while the network has no list of them"), strings.Join(policy.HostFor, " "), "nobody")
		table(e, [][]string{
			{"follow-strangers", strconv.FormatBool(settings.FollowStrangers)},
			{"budget", cmp.Or(when(settings.Budget > 0, size(settings.Budget)), "none")},
			{"neighbours", strconv.FormatBool(!settings.NoNeighbours)},
			{"neighbour-rate", cmp.Or(when(settings.NeighbourRate > 0, size(settings.NeighbourRate)), "default")},
			{"phone-app", cmp.Or(settings.PhoneApp, "none")},
			{"provider", cmp.Or(policy.Provider, "not named")},
			{"name", cmp.Or(policy.Name, "none")},
			{"contact", cmp.Or(policy.Contact, "none")},
			{"host-for", hostFor},
			{"refuse", cmp.Or(strings.Join(policy.Refuse, " "), "nobody")},
			{"quota", cmp.Or(when(policy.Quota > 0, size(policy.Quota)), "none")},
			{"space-quota", cmp.Or(when(policy.SpaceQuota > 0, size(policy.SpaceQuota)), "none")},
		}, "", func(row []string) []string { return row })
	})
}

// apply copies the flags that were given, and reports whether there were any.
func (s settingsCmd) apply(to *client.Settings) (changed bool) {
	listed := func(who []string) []string {
		return slices.DeleteFunc(slices.Clone(who), func(w string) bool { return w == "nobody" })
	}
	if s.PhoneApp != nil {
		to.PhoneApp, changed = *s.PhoneApp, true
	}
	if s.Provider != nil {
		to.Policy.Provider, changed = *s.Provider, true
	}
	if s.FollowStrangers != nil {
		to.FollowStrangers, changed = *s.FollowStrangers, true
	}
	if s.Name != nil {
		to.Policy.Name, changed = *s.Name, true
	}
	if s.Contact != nil {
		to.Policy.Contact, changed = *s.Contact, true
	}
	if anyone := slices.Equal(s.HostFor, []string{"anyone"}); anyone || slices.Equal(s.HostFor, []string{"members"}) {
		to.Policy.Restricted, to.Policy.ForAnyone, to.Policy.HostFor, changed = false, anyone, nil, true
	} else if len(s.HostFor) > 0 {
		to.Policy.Restricted, to.Policy.HostFor, changed = true, listed(s.HostFor), true
	}
	if len(s.Refuse) > 0 {
		to.Policy.Refuse, changed = listed(s.Refuse), true
	}
	if s.Neighbours != nil {
		to.NoNeighbours, changed = !*s.Neighbours, true
	}
	if s.NeighbourRate != nil {
		to.NeighbourRate, changed = int64(*s.NeighbourRate), true
	}
	if s.Budget != nil {
		to.Budget, changed = int64(*s.Budget), true
	}
	if s.Quota != nil {
		to.Policy.Quota, changed = int64(*s.Quota), true
	}
	if s.SpaceQuota != nil {
		to.Policy.SpaceQuota, changed = int64(*s.SpaceQuota), true
	}
	return changed
}
