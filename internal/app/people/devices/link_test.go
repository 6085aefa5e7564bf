package devices

import (
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

func FuzzWelcome(f *testing.F) {
	var seed [32]byte
	request := identity.NewRequest(seed)
	f.Add(codec.Marshal(Welcome{Certificate: identity.RecoveryFromSeed(seed).Certify(request), Name: "reporter"}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if device, _, err := readWelcome(seed, raw); err == nil && device.ID() != request.Device {
			t.Fatal("the answer made another device")
		}
	})
}
