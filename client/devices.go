package client

import (
	"context"
	"time"

	"harborline/schema"
)

// ConfirmDevice says that a new device is the user's, so that this one stops announcing it.
func (c *Client) ConfirmDevice(ctx context.Context, device string) error {
	return c.command(ctx, "/v1/devices/confirm", ConfirmDeviceRequest{Device: device})
}

// SetPassphrase changes the passphrase. If that adds or removes one, the peer then restarts to seal or unseal its files.
func (c *Client) SetPassphrase(ctx context.Context, req PassphraseRequest) error {
	return c.command(ctx, "/v1/devices/passphrase", req)
}

// Devices lists this person's devices, the retired ones last.
func (c *Client) Devices(ctx context.Context) ([]Device, error) {
	return get[[]Device](ctx, c, "/v1/devices", nil)
}

// LinkDevice certifies a new device, which can then do all that this person can.
func (c *Client) LinkDevice(ctx context.Context, req LinkDeviceRequest) (LinkedDevice, error) {
	return post[LinkedDevice](ctx, c, "/v1/devices", req)
}

// RenameDevice names a device on all of this person's devices.
func (c *Client) RenameDevice(ctx context.Context, device, name string) error {
	return c.command(ctx, "/v1/devices/rename", RenameDeviceRequest{Device: device, Name: name})
}

// RetireDevice locks a device out of every space, and makes new keys. Calling
// it again settles the spaces that still await review. If a space's hosts have not
// confirmed it in time, it stands, and the result comes with an error of [CodeTimeout].
func (c *Client) RetireDevice(ctx context.Context, req RetireRequest) (Retirement, error) {
	return postChange[Retirement](ctx, c, "/v1/devices/retire", req)
}

// KeepOff takes one space from one of this person's devices, which can then fetch nothing of it.
// If the hosts have not confirmed that in time, it stands, and the result comes with an error of [CodeTimeout].
func (c *Client) KeepOff(ctx context.Context, req KeepOffRequest) (KeptOff, error) {
	return postChange[KeptOff](ctx, c, "/v1/devices/keep-off", req)
}

// ReplaceKey gives this device a new key, certified by the recovery key, and
// returns once the peer has restarted with it. The old key is not retired. Spaces that were kept off the device come back.
func (c *Client) ReplaceKey(ctx context.Context, recovery string) (Device, error) {
	return c.newKey(ctx, "/v1/devices/replace-key", recovery)
}

// TakeOwnKey is [Client.ReplaceKey], but spaces that were kept off the device stay off.
func (c *Client) TakeOwnKey(ctx context.Context, recovery string) (Device, error) {
	return c.newKey(ctx, "/v1/devices/own-key", recovery)
}

func (c *Client) newKey(ctx context.Context, path, recovery string) (Device, error) {
	device, err := post[Device](ctx, c, path, RecoveryRequest{Recovery: recovery})
	for err == nil {
		if id, _ := c.Identity(ctx); id.Device == device.Device { // it fails while the peer restarts
			break
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(20 * time.Millisecond):
		}
	}
	return device, err
}

// Recover finds the person's spaces, contacts and keys with the recovery file. It can be repeated.
func (c *Client) Recover(ctx context.Context, req RecoveryRequest) (Recovered, error) {
	return post[Recovered](ctx, c, "/v1/recover", req)
}

type (
	// KeepOffRequest is [schema.KeepOffRequest].
	KeepOffRequest = schema.KeepOffRequest
	// KeptOff is [schema.KeptOff].
	KeptOff = schema.KeptOff
	// Device is [schema.Device].
	Device = schema.Device
	// ConfirmDeviceRequest is [schema.ConfirmDeviceRequest].
	ConfirmDeviceRequest = schema.ConfirmDeviceRequest
	// PassphraseRequest is [schema.PassphraseRequest].
	PassphraseRequest = schema.PassphraseRequest
	// LinkDeviceRequest is [schema.LinkDeviceRequest].
	LinkDeviceRequest = schema.LinkDeviceRequest
	// LinkedDevice is [schema.LinkedDevice].
	LinkedDevice = schema.LinkedDevice
	// RenameDeviceRequest is [schema.RenameDeviceRequest].
	RenameDeviceRequest = schema.RenameDeviceRequest
	// RetireRequest is [schema.RetireRequest].
	RetireRequest = schema.RetireRequest
	// Retirement is [schema.Retirement].
	Retirement = schema.Retirement
	// RecoveryCustody is [schema.RecoveryCustody].
	RecoveryCustody = schema.RecoveryCustody
	// SpaceRetirement is [schema.SpaceRetirement].
	SpaceRetirement = schema.SpaceRetirement
	// RecoveryRequest is [schema.RecoveryRequest].
	RecoveryRequest = schema.RecoveryRequest
	// Recovered is [schema.Recovered].
	Recovered = schema.Recovered
	// RecoveredSpace is [schema.RecoveredSpace].
	RecoveredSpace = schema.RecoveredSpace
)

// These constants are described in package [schema].
const (
	EventNewDevice  = schema.EventNewDevice
	RecoveryHeld    = schema.RecoveryHeld
	RecoveryMoved   = schema.RecoveryMoved
	RecoveryAbsent  = schema.RecoveryAbsent
	RecoveryUnknown = schema.RecoveryUnknown
)
