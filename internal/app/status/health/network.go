package health

import (
	"context"
	"encoding/json"

	"harborline/internal/app/local/input"
	"harborline/schema"
)

// report is what a peer tells another member of its network.
type report struct {
	schema.PeerHealth
	Providers []schema.Provider `json:"providers"`
	// Devices counts those at home here, by version.
	Devices map[string]int `json:"devices"`
}

// Answer returns this peer's report.
func (m *Monitor) Answer() []byte {
	answer, _ := json.Marshal(report{m.Own(), m.ownStakes(), m.Mesh.DevicesByRelease()}) // it has only numbers and strings
	return answer
}

// AddTo asks every community peer that is up how it is, and adds their answers to a description of the network.
func (m *Monitor) AddTo(ctx context.Context, network schema.Network) (schema.Network, error) {
	reports, err := m.Mesh.AskHealth(ctx)
	if err != nil {
		return schema.Network{}, schema.Errorf(schema.CodeInvalid, "%v", err).WithHint("run this on a community peer")
	}
	answers, all, versions := map[string]*schema.PeerHealth{}, stakes{}, releases{}
	for _, p := range network.Peers {
		all.add(schema.Provider{Name: p.Provider, Peers: 1})
	}
	for key, answer := range reports {
		var r report
		if json.Unmarshal(answer, &r) != nil {
			continue
		}
		r.Version = input.Clip(r.Version)
		answers[key.String()] = &r.PeerHealth
		for version, count := range r.Devices {
			versions.add(version, 0, max(count, 0))
		}
		for _, p := range r.Providers {
			if p.Peers = 0; all[p.Name].Peers > 0 {
				all.add(p)
			}
		}
	}
	network.Providers = all.worstFirst()
	for i, p := range network.Peers {
		if network.Peers[i].Health = answers[p.Device]; answers[p.Device] != nil {
			versions.add(answers[p.Device].Version, 1, 0)
		} else if p.State == schema.PeerUp {
			versions.add("", 1, 0)
		}
	}
	network.Releases = versions.latestFirst()
	return network, nil
}
