// Package dial finds other peers: it dials them, fetches their cards, and writes the links by which they find a
// space.
package dial

import (
	"log/slog"

	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/connect"
	"harborline/internal/sync/replicate"
)

// Service knows where other peers are.
type Service struct {
	Device *identity.Device
	Dialer connect.Dialer
	Home   *home.Home
	Joined home.Table[authority.SpaceID, links.Link]
	Log    *slog.Logger
	Mesh   *mesh.Mesh
	Node   *replicate.Node
	Role   mesh.Role

	Life     *lifetime.Lifetime
	Self     *self.Self
	Catalog  *catalog.Catalog
	Contacts *contacts.Book

	// Circle returns the community peers that an alias keeps away from.
	Circle func() mesh.Circle
	// DialObstacle is [wire.Endpoint.Obstacle].
	DialObstacle func() error
	// Nearby returns where a beacon or a code has found a colleague's device.
	Nearby func(identity.DeviceID) []string

	hosts      outages
	colleagues redials
	mismatches mismatches
}
