package operator

import (
	"slices"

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
	offer := mesh.Policy{Hosting: mesh.HostAnyone, Room: -1}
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
	return offer
}
