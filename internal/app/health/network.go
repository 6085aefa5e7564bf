package health

import (
	"context"
	"encoding/json"

	"harborline/internal/app/input"
	"harborline/schema"
)

// Answer is what this peer tells another member of its network.
func (m *Monitor) Answer() []byte {
	report, _ := json.Marshal(m.Own()) // it has only numbers and a string
	return report
}

// AddTo asks every community peer that is up how it is, and adds their answers to a description of the network.
func (m *Monitor) AddTo(ctx context.Context, network schema.Network) (schema.Network, error) {
	reports, err := m.Mesh.AskHealth(ctx)
	if err != nil {
		return schema.Network{}, schema.Errorf(schema.CodeInvalid, "%v", err).WithHint("run this on a community peer")
	}
	answers := map[string]*schema.PeerHealth{}
	for key, report := range reports {
		if h := new(schema.PeerHealth); json.Unmarshal(report, h) == nil {
			h.Version = input.Clip(h.Version)
			answers[key.String()] = h
		}
	}
	for i := range network.Peers {
		network.Peers[i].Health = answers[network.Peers[i].Device]
	}
	return network, nil
}
