package cli

import (
	"context"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
)

type initCmd struct {
	Name            string `required:"" help:"The name that colleagues see. Hosts never do."`
	Community       bool   `help:"Make an always-on peer that hosts other people's ciphertext."`
	RecoveryFile    string `type:"path" placeholder:"FILE" help:"Write the recovery secret to this file, best on another drive, instead of showing it once."`
	FollowStrangers bool   `help:"Join a space as soon as anyone grants access, without asking."`
	protectFlags
}

func (i initCmd) Run(ctx context.Context, e *env) error {
	home, err := e.homeDir()
	if err != nil {
		return err
	}
	passphrase, err := i.passphrase(ctx, e, home)
	if err != nil {
		return err
	}
	made, err := peer.Init(home, peer.InitOptions{
		Passphrase:   passphrase,
		Name:         i.Name,
		Community:    i.Community,
		RecoveryFile: i.RecoveryFile,
		Settings:     client.Settings{FollowStrangers: i.FollowStrangers},
		ShowSecret: func(made peer.Initialized) error {
			return e.result(made, func() {
				e.say("Write down this recovery secret now. It is shown only once, and is kept nowhere:")
				e.say("")
				e.say("    %s", inGroups(made.Recovery))
				e.say("")
				e.say("You need it when this device is lost. Keep it away from your devices: whoever has it can act as you.")
			})
		},
	})
	if err != nil || e.json && made.Recovery != "" { // That answer has been printed.
		return err
	}
	return e.result(made, func() {
		e.say("Made an identity for %s in %s.", i.Name, home)
		if made.RecoveryFile != "" {
			e.say("The recovery file is %s. Keep it off this device, and safe: whoever has it can act as you.", made.RecoveryFile)
		}
		if i.Community {
			e.say("Next: harborline serve --listen :PORT --advertise HOST:PORT, and --peer CARD to join an existing network.")
		} else {
			e.say("Next: harborline serve --peer CARD, with the card of any community peer.")
		}
	})
}

// inGroups spaces out an armored word after its prefix, to be copied by hand.
func inGroups(word string) string {
	body := strings.IndexByte(word, '1') + 1
	groups := []string{word[:body]}
	for group := range slices.Chunk([]byte(word[body:]), 5) {
		groups = append(groups, string(group))
	}
	return strings.Join(groups, " ")
}

type idCmd struct{}

func (idCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	home, err := e.homeDir()
	if err != nil {
		return err
	}
	id, err := peer.Identify(home)
	if err != nil {
		return err
	}
	if e.json && id.Name == "" && !id.Community {
		running, _ := c.Identity(ctx) // only a running peer knows a name that is sealed
		id.Name = running.Name
	}
	if card, err := identity.ParseCard(id.Card); err == nil && id.Community && card.Address == "" {
		e.note("This card has no address yet. Run `harborline serve` once, then ask again.")
	}
	return e.result(id, func() { e.say("%s", id.Card) })
}
