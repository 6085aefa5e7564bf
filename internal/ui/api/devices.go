package api

import (
	"context"

	"harborline/client"
	"harborline/internal/peer"
)

func deviceRoutes() []route {
	return []route{
		get("/v1/devices", "List this person's devices", nil,
			func(c *call) ([]client.Device, error) { return c.peer.Devices.List(), nil }),
		post("/v1/devices", "Answer a new device's request to be linked", func(p *peer.Peer, ctx context.Context, req client.LinkDeviceRequest) (client.LinkedDevice, error) {
			return p.Devices.Link(ctx, req)
		}),
		command("/v1/devices/rename", "Name a device", func(p *peer.Peer, ctx context.Context, req client.RenameDeviceRequest) error {
			return p.Devices.Rename(ctx, req)
		}),
		command("/v1/devices/confirm", "Say that a new device is yours", func(p *peer.Peer, ctx context.Context, req client.ConfirmDeviceRequest) error {
			return p.Devices.Confirm(ctx, req)
		}),
		command("/v1/devices/passphrase", "Set, change or remove the passphrase", func(p *peer.Peer, ctx context.Context, req client.PassphraseRequest) error {
			return p.Devices.SetPassphrase(ctx, req)
		}),
		change("/v1/devices/retire", "Review what a device granted, or retire it", func(p *peer.Peer, ctx context.Context, req client.RetireRequest) (client.Retirement, error) {
			return p.Aliases.Retire(ctx, req)
		}),
		change("/v1/devices/keep-off", "Take one space from one device", func(p *peer.Peer, ctx context.Context, req client.KeepOffRequest) (client.KeptOff, error) {
			return p.Aliases.KeepOff(ctx, req)
		}),
		post("/v1/devices/replace-key", "Give this device a new key, which gets every space, and restart", func(p *peer.Peer, ctx context.Context, req client.RecoveryRequest) (client.Device, error) {
			return p.Devices.ReplaceKey(ctx, req)
		}),
		post("/v1/devices/own-key", "Give this device a key of its own, keep off it what was kept off, and restart", func(p *peer.Peer, ctx context.Context, req client.RecoveryRequest) (client.Device, error) {
			return p.Aliases.TakeOwnKey(ctx, req)
		}),
		post("/v1/recover", "Find spaces, contacts and keys with the recovery file", func(p *peer.Peer, ctx context.Context, req client.RecoveryRequest) (client.Recovered, error) {
			return p.Aliases.Recover(ctx, req)
		}),
	}
}
