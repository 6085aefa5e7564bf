// Package alias holds the keys of the identities under which a reporter meets sources.
//
// An alias is a person like any other, made for one space, and nothing in its keys
// leads to the reporter. Each of the reporter's devices has a device of the alias,
// and the two trees of certificates have one shape. So whoever may retire the one
// can retire the other. The alias's own secret is on no device: it is kept sealed
// to the reporter's recovery key.
package alias

import (
	"cmp"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// What a sealed secret is for.
const (
	rootInfo   = "harborline alias root"
	deviceInfo = "harborline alias device"
)

// Alias is what all of a reporter's devices know of one. It never changes.
type Alias struct {
	Person identity.PersonID `cbor:"1,keyasint" json:"person"`
	Space  authority.SpaceID `cbor:"2,keyasint" json:"space"`
	// Root is the alias's secret, sealed to the reporter's recovery key.
	Root []byte `cbor:"3,keyasint" json:"root"`
}

// Key is a device of an alias.
type Key struct {
	// Line ends at the holder: the reporter's own device that the key was made for.
	// Before it come the devices that linked that one.
	Line  []identity.DeviceID `cbor:"1,keyasint" json:"line"`
	Chain identity.Chain      `cbor:"2,keyasint" json:"chain"`
	// Secret is sealed to the holder.
	Secret []byte `cbor:"3,keyasint" json:"secret"`
}

// New makes the alias whose secret is seed, with a key for each of the reporter's devices. It has no space yet.
func New(seed [32]byte, devices []identity.Chain) (Alias, Keys, error) {
	root := identity.RecoveryFromSeed(seed)
	sealed, err := identity.Seal(devices[0].RecoveryKey(), []byte(rootInfo), seed[:])
	if err != nil {
		return Alias{}, nil, err
	}
	var keys Keys
	issuers := map[identity.DeviceID]Issuer{}
	for _, holder := range slices.SortedFunc(slices.Values(devices), byDepth) {
		issuer, linked := issuers[linker(holder)]
		if !linked {
			issuer = Under(root)
		}
		key, device, err := issue(issuer, holder)
		if err != nil {
			return Alias{}, nil, err
		}
		keys, issuers[holder.Device()] = append(keys, key), device.Certify
	}
	return Alias{Person: root.Person(), Root: sealed}, keys, nil
}

func byDepth(a, b identity.Chain) int { return cmp.Compare(a.Len(), b.Len()) }

// linker returns the device that certified another, or zero if the person did.
func linker(chain identity.Chain) (device identity.DeviceID) {
	if line := chain.Devices(); len(line) > 1 {
		device = line[len(line)-2]
	}
	return device
}

// Open returns the alias's own secret.
func (a Alias) Open(reporter *identity.Recovery) (*identity.Recovery, error) {
	seed, err := reporter.Open([]byte(rootInfo), a.Root)
	if err != nil {
		return nil, err
	}
	if len(seed) != 32 || identity.RecoveryFromSeed([32]byte(seed)).Person() != a.Person {
		return nil, errors.New("the sealed secret is another alias's")
	}
	return identity.RecoveryFromSeed([32]byte(seed)), nil
}

// Open returns the key as a device.
func (k Key) Open(holder *identity.Device) (*identity.Device, error) {
	secret, err := holder.Open([]byte(deviceInfo), k.Secret)
	if err != nil {
		return nil, err
	}
	device, err := identity.ParseDevice(secret)
	if err == nil && device.Chain() != k.Chain {
		return nil, errors.New("the sealed secret is another key's")
	}
	return device, err
}

// Issuer certifies a key: it is the Certify of one of the alias's devices, or [Under] its secret.
type Issuer func(identity.Request) (identity.Certificate, error)

// Under returns the Issuer of keys that stand directly below an alias's secret.
func Under(root *identity.Recovery) Issuer {
	return func(r identity.Request) (identity.Certificate, error) { return root.Certify(r), nil }
}

// Issue makes a key for one of the reporter's devices.
func Issue(issuer Issuer, holder identity.Chain) (Key, error) {
	key, _, err := issue(issuer, holder)
	return key, err
}

func issue(issuer Issuer, holder identity.Chain) (Key, *identity.Device, error) {
	seed := identity.NewSeed()
	certificate, err := issuer(identity.NewRequest(seed))
	if err != nil {
		return Key{}, nil, err
	}
	device, err := identity.Accept(seed, certificate)
	if err != nil {
		return Key{}, nil, err
	}
	sealed, err := identity.Seal(holder.EncryptionKey(), []byte(deviceInfo), device.Marshal())
	return Key{Line: holder.Devices(), Chain: device.Chain(), Secret: sealed}, device, err
}
