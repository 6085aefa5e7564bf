package cli

import (
	"context"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
)

type initCmd struct {
	Name            string `required:"" help:"The name that colleagues see. Hosts never do."`
	Community       bool   `help:"Make an always-on peer that hosts other people's ciphertext."`
	RecoveryFile    string `type:"path" placeholder:"FILE" help:"Where to write the recovery file (default: in the home)."`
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
	})
	if err != nil {
		return err
	}
	return e.result(made, func() {
		e.say("Made an identity for %s in %s.", i.Name, home)
		e.say("The recovery file is %s.", made.RecoveryFile)
		e.say("Move it off this device and keep it safe: whoever has it can act as you.")
		if i.Community {
			e.say("Next: harborline serve --listen :PORT --advertise HOST:PORT, and --peer CARD to join an existing network.")
		} else {
			e.say("Next: harborline serve --peer CARD, with the card of any community peer.")
		}
	})
}

type idCmd struct{}

func (idCmd) Run(e *env) error {
	home, err := e.homeDir()
	if err != nil {
		return err
	}
	id, err := peer.Identify(home)
	if err != nil {
		return err
	}
	if card, err := identity.ParseCard(id.Card); err == nil && id.Community && card.Address == "" {
		e.note("This card has no address yet. Run `harborline serve` once, then ask again.")
	}
	return e.result(id, func() { e.say("%s", id.Card) })
}
