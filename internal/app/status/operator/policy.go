package operator

import (
	"slices"
	"strings"
	"unicode/utf8"

	"harborline/internal/app/local/input"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Admits reports whether the operator hosts a space with these owners.
func Admits(policy schema.Policy, owners []identity.PersonID) bool {
	anyIn := func(people []string) bool {
		return slices.ContainsFunc(owners, func(owner identity.PersonID) bool { return slices.Contains(people, owner.String()) })
	}
	return !policy.Draining && !anyIn(policy.Refuse) && (!policy.Restricted || anyIn(policy.HostFor))
}

// Refused returns the people whose spaces the operator turns away.
func Refused(policy schema.Policy) (people []identity.PersonID) {
	for _, text := range policy.Refuse {
		if person, err := identity.ParsePersonID(text); err == nil { // What is no ID is nobody's, as in [Admits].
			people = append(people, person)
		}
	}
	return people
}

// HostingOffer is what the directory says of this community peer.
func HostingOffer(policy schema.Policy, stored int64, diskFull bool) mesh.Policy {
	offer := mesh.Policy{Hosting: mesh.HostAnyone, Room: -1, ForAnyone: policy.ForAnyone && !policy.Restricted}
	offer.Name, _ = cleanLabel("name", policy.Name, mesh.MaxOperatorName) // One that was edited into the file may be refused by others.
	offer.Contact, _ = cleanLabel("contact", policy.Contact, mesh.MaxOperatorContact)
	offer.Provider, _ = mesh.ParseProvider(policy.Provider) // One that was edited into the file may be no name, and others would refuse the listing.
	switch {
	case policy.Draining, policy.Restricted && len(policy.HostFor) == 0:
		offer.Hosting = mesh.HostNobody
	case policy.Restricted:
		offer.Hosting = mesh.HostListed
	}
	if diskFull {
		offer.Room = 0
	} else if policy.Quota > 0 {
		offer.Room = max(0, policy.Quota-stored)
	}
	offer.Free = max(offer.Room, 0)
	return offer
}

// OnDisk limits the room that an offer states to what the disk has free, if that is known.
func OnDisk(offer mesh.Policy, free func() (bytes int64, known bool)) mesh.Policy {
	if bytes, known := free(); known && (offer.Room < 0 || bytes < offer.Room) {
		offer.Free = bytes
	}
	return offer
}

// cleanLabel checks what an operator says of themselves. It returns nothing with an error.
func cleanLabel(what, text string, most int) (string, error) {
	if text = input.NormalName(text); len(text) > most || !utf8.ValidString(text) || strings.ContainsFunc(text, input.IsInvisible) {
		return "", schema.Errorf(schema.CodeInvalid, "an operator's %s is one line of at most %d bytes", what, most)
	}
	return text, nil
}
