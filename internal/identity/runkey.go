package identity

// RunKey is a signing key that is never stored, and so ends with its process.
type RunKey struct{ keys }

// NewRunKey makes one.
func NewRunKey() *RunKey { return &RunKey{newKeys("run", NewSeed())} }

// String keeps the secret out of logs.
func (k *RunKey) String() string { return "run key " + k.SigningKey().String() }
