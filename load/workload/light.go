package workload

// Light gives some devices a budget.
type Light struct {
	// Every picks the devices: those whose number it divides.
	Every       int   `json:"every"`
	BudgetBytes int64 `json:"budget_bytes"`
}

// Budget returns that of a peer, or zero.
func (w *Workload) Budget(peer int) int64 {
	if w.Light == nil || peer < w.CommunityPeers || peer%w.Light.Every != 0 {
		return 0
	}
	return w.Light.BudgetBytes
}
