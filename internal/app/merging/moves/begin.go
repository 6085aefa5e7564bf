package moves

import "context"

// Begin takes over moves whose copies have been made, and returns once they would outlast a crash.
func (s Service) Begin(ctx context.Context, begun ...Move) error {
	for _, m := range begun {
		s.Add(m)
	}
	return s.store(context.WithoutCancel(ctx)) // A peer that is stopping would leave the document in both places.
}
