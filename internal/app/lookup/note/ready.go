package note

// Ready is what a device says of itself in a space that is prepared for a shutdown. It is only ever shown.
type Ready struct {
	// Lease is the length in seconds of the lease that it held At, which is in Unix seconds.
	Lease uint64 `cbor:"1,keyasint"`
	At    int64  `cbor:"2,keyasint"`
	// NoKeys is set if some of the scope's documents were locked, and NoContent if some were online only.
	NoKeys    bool `cbor:"3,keyasint,omitempty"`
	NoContent bool `cbor:"4,keyasint,omitempty"`
}

// Topic implements [Note].
func (Ready) Topic() string { return "ready" }
