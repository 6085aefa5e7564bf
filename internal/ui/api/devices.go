package api

import (
	"harborline/client"
	"harborline/internal/peer"
)

func deviceRoutes() []route {
	return []route{
		get("/v1/devices", "List this person's devices", nil,
			func(c *call) ([]client.Device, error) { return c.peer.Devices(), nil }),
		post("/v1/devices", "Answer a new device's request to be linked", (*peer.Peer).LinkDevice),
		command("/v1/devices/rename", "Name a device", (*peer.Peer).RenameDevice),
		command("/v1/devices/confirm", "Say that a new device is yours", (*peer.Peer).ConfirmDevice),
		command("/v1/devices/passphrase", "Set, change or remove the passphrase", (*peer.Peer).SetPassphrase),
		change("/v1/devices/retire", "Review what a device granted, or retire it", (*peer.Peer).Retire),
		post("/v1/devices/replace-key", "Give this device a key of its own, and restart", (*peer.Peer).ReplaceKey),
		post("/v1/recover", "Find spaces, contacts and keys with the recovery file", (*peer.Peer).RecoverWithAliases),
	}
}
