package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/crashfs"
)

func TestAConfinedDeviceHearsOfANewGrantLongAfterARemoval(t *testing.T) {
	w, n := newBureau(t, 3)
	seed := identity.NewSeed()
	certificate, err := n.ben.device.Confine(identity.NewRequest(seed), [][]byte{n.ben.graphs[n.id].At(0).Bytes()})
	w.must(err)
	phone := w.addPeer("phone", n.ben.recovery, false)
	phone.crash()
	phone.device, err = identity.Accept(seed, certificate)
	w.must(err)
	phone.id, w.byID[phone.device.ID()] = phone.device.ID(), phone
	phone.replaceDisk(crashfs.New(1))
	n.invite(n.owner, phone)
	w.within(time.Minute, "the phone has the space", n.save(n.ada, n.root, "before").reaches(phone))
	n.cut(n.ben)
	w.run(time.Hour)
	w.must(n.grant(n.owner, n.ben, n.root, authority.Write))
	w.within(time.Minute, "the phone has it again", n.save(n.ada, n.root, "after").reaches(phone))
}
