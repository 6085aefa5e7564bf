package schema

// BeaconCost says what a user gives up by approving a network.
const BeaconCost = "While the hosts are out of reach, anyone on that network can see that this computer runs Harborline and which computers it talks to, " +
	"but not whose it is. Your colleagues can see that you are there."

// Nearby describes the search for colleagues on local networks.
type Nearby struct {
	// Unavailable says why this peer never takes part, if it does not.
	Unavailable string `json:"unavailable,omitempty"`
	// Networks are those that it is on, and then the other approved ones.
	Networks []LocalNetwork `json:"networks"`
	// Searching is set while it sends beacons. That takes an approved network, and a space with no host in reach.
	Searching bool           `json:"searching"`
	Problem   string         `json:"problem,omitempty"`
	Devices   []NearbyDevice `json:"devices"`
}

// LocalNetwork is a network on which beacons could be used.
type LocalNetwork struct {
	Network string `json:"network"`
	// Interface is empty if this device is not on it now.
	Interface string `json:"interface,omitempty"`
	Approved  bool   `json:"approved"`
}

// NearbyDevice is a colleague's device that a beacon or a code has found.
type NearbyDevice struct {
	Device string `json:"device"`
	Name   string `json:"name,omitempty"`
	// Connected is set if the two sync directly. Otherwise they may still sync through a third.
	Connected bool `json:"connected"`
	// WrongClock is set if its beacons are not believed, since its clock and this one's are over five minutes apart.
	WrongClock bool `json:"wrong_clock,omitempty"`
}

// ApproveNetworkRequest allows beacons on a [LocalNetwork], or takes that back. See [BeaconCost].
type ApproveNetworkRequest struct {
	Network  string `json:"network"`
	Approved bool   `json:"approved"`
}

// NearbyCode says where one device listens on its present networks. It gives no access.
type NearbyCode struct {
	Code string `json:"code"`
}
