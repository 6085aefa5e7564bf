package home

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"

	"filippo.io/age"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/schema"
)

// publicFile holds the chain of a device whose key is protected, so that the home can still say whose it is.
const publicFile = "device.pub"

// workFactor is the logarithm of what scrypt spends on each guess at a passphrase: 256 MiB. Tests lower it.
var workFactor = 18

// Passphrase protects a device's key at rest, as an age file. The empty one does not.
type Passphrase string

// String keeps it out of logs.
func (Passphrase) String() string { return "[passphrase]" }

func isProtected(file []byte) bool { return bytes.HasPrefix(file, []byte("age-encryption.org/")) }

// Protected reports whether the device's key needs a passphrase.
func (h *Home) Protected() bool {
	if h.nest != nil || h.transient != nil {
		return false
	}
	file, _ := os.ReadFile(h.Path(DeviceFile)) // Device reports a failure
	return isProtected(file)
}

// secrets is the content of device.key, a line for each. Being in one file, they change together.
type secrets struct {
	device *identity.Device
	// key is there for as long as any file may be sealed.
	key *atrest.Key
	// allSealed is set once no file is plain. One that is plain after that is not the peer's.
	allSealed bool
}

// allSealedLine ends device.key. Only the passphrase's holder can take it away.
const allSealedLine = "all sealed\n"

// Device reads the device's secret. A key that is not protected needs no passphrase.
func (h *Home) Device(passphrase Passphrase) (*identity.Device, error) {
	s, err := h.readSecrets(passphrase)
	return s.device, err
}

func errLocked() error {
	return schema.Errorf(schema.CodeForbidden, "this device's key is protected by a passphrase").
		WithHint("run this at a terminal to type it, or pass --passphrase-file FILE")
}

func (h *Home) readSecrets(passphrase Passphrase) (s secrets, err error) {
	switch {
	case h.transient != nil:
		return secrets{device: h.transient, key: h.key}, nil
	case h.nest != nil:
		device, err := h.readInnerDevice()
		return secrets{device: device}, err
	}
	file, err := os.ReadFile(h.Path(DeviceFile))
	if err == nil && isProtected(file) {
		if passphrase == "" {
			return s, errLocked()
		}
		if file, err = unprotect(file, passphrase); errors.As(err, new(*age.NoIdentityMatchError)) {
			return s, schema.Errorf(schema.CodeForbidden, "the passphrase is wrong").
				WithHint("try again; if it is forgotten, make a new device with `harborline recover`")
		}
	}
	file, s.allSealed = bytes.CutSuffix(file, []byte(allSealedLine))
	if at := bytes.Index(file, []byte("\n"+atrest.KeyPrefix)); err == nil && at >= 0 {
		s.key, err = atrest.ParseKey(file[at:])
		file = file[:at]
	}
	if err == nil {
		s.device, err = identity.ParseDevice(file)
	}
	if err != nil {
		return secrets{}, h.damagedKey(DeviceFile, err)
	}
	return s, nil
}

// Chain returns the device's public part, which needs no passphrase.
func (h *Home) Chain() (chain identity.Chain, err error) {
	if !h.Protected() {
		device, err := h.Device("")
		if err != nil {
			return chain, err
		}
		return device.Chain(), nil
	}
	text, err := os.ReadFile(h.Path(publicFile))
	if err == nil {
		err = chain.UnmarshalText(text)
	}
	if err != nil {
		return chain, h.damagedKey(publicFile, err)
	}
	return chain, nil
}

func (h *Home) damagedKey(name string, cause error) error {
	return schema.Errorf(schema.CodeDamaged, "cannot read the device key %s: %v", h.Path(name), cause).
		WithHint("restore it from a backup, or make a new device from the recovery file with `harborline recover`")
}

// SetDevice durably replaces the device's secret, in a home that has been unlocked.
func (h *Home) SetDevice(device *identity.Device) error {
	h.changingKey.Lock()
	defer h.changingKey.Unlock()
	s, err := h.readSecrets(h.Passphrase())
	if err != nil {
		return err
	}
	s.device = device
	return h.writeSecrets(s, h.Passphrase(), osfile.Durable)
}

func (h *Home) writeSecrets(s secrets, passphrase Passphrase, d osfile.Durability) error {
	switch {
	case h.transient != nil:
		return schema.Errorf(schema.CodeForbidden, "this peer keeps nothing on the disk, and its key cannot change")
	case h.nest != nil:
		return h.nest.WriteFile(h.Path(DeviceFile), s.device.Marshal(), d)
	}
	text := s.device.Marshal()
	if s.key != nil {
		text = append(text, s.key.Marshal()...)
	}
	if s.allSealed && passphrase != "" {
		text = append(text, allSealedLine...)
	}
	file, err := protect(text, passphrase)
	if err != nil {
		return err
	}
	if passphrase != "" {
		chain, _ := s.device.Chain().MarshalText() // it never fails
		if err := writeFile(h.Path(publicFile), append(chain, '\n'), d); err != nil {
			return err
		}
	}
	return writeFile(h.Path(DeviceFile), file, d)
}

func protect(secret []byte, passphrase Passphrase) ([]byte, error) {
	if passphrase == "" {
		return secret, nil
	}
	recipient, err := age.NewScryptRecipient(string(passphrase))
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(workFactor)
	var file bytes.Buffer
	w, err := age.Encrypt(&file, recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(secret)
	err = errors.Join(err, w.Close())
	return file.Bytes(), err
}

func unprotect(file []byte, passphrase Passphrase) ([]byte, error) {
	key, err := age.NewScryptIdentity(string(passphrase))
	if err != nil {
		return nil, err
	}
	r, err := age.Decrypt(bytes.NewReader(file), key)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// linkFile holds the secret of a device that has asked to be linked, and is nobody's yet.
const linkFile = "link.key"

// LinkSeed returns the secret with which a directory asks to become a device.
// It makes one if create is set and there is none.
func LinkSeed(dir string, create bool) (seed [32]byte, err error) {
	h := &Home{dir: dir}
	if err := h.checkVacant(); err != nil {
		return seed, err
	}
	raw, err := os.ReadFile(h.Path(linkFile))
	switch {
	case len(raw) == len(seed):
		return [32]byte(raw), nil
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return seed, err
	case !create:
		return seed, schema.Errorf(schema.CodeNotFound, "%s has not asked to be linked", dir).
			WithHint("use the answer in the home that printed the request, or start again with `harborline device link`")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return seed, err
	}
	seed = identity.NewSeed()
	return seed, writeFile(h.Path(linkFile), seed[:], osfile.Durable)
}
