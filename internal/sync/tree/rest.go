package tree

import "time"

// rest spaces out the moves of a tree. Where every uplink is full, some other shape always seems better, and moving only adds to the load.
// A few moves are free. Each further one doubles the pause before the next, and each longestRest without one takes one off the count.
type rest struct {
	moves int
	at    time.Time
}

func (r rest) over(now time.Time) bool {
	return r.moves < freeMoves || now.Sub(r.at) >= min(Patience<<(r.moves-freeMoves), longestRest)
}

func (r *rest) noteMove(now time.Time) {
	if !r.at.IsZero() {
		r.moves = max(0, r.moves-int(now.Sub(r.at)/longestRest))
	}
	r.moves, r.at = min(r.moves+1, mostMoves), now
}
