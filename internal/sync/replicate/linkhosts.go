package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// HostsToName returns the hosts that a link to a space should name. A newcomer trusts those,
// so while this node doubts a change of hosts, they are the ones from before it.
func (n *Node) HostsToName(id authority.SpaceID) ([]identity.DeviceID, error) {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil {
		return nil, err
	}
	if !s.pending.doubtsHosts() {
		return slices.Clone(s.graph.Hosts()), nil
	}
	return slices.DeleteFunc(s.pending.voters().All(), s.pending.doubts), nil
}
