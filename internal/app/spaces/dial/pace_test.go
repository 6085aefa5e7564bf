package dial

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"harborline/internal/base/bubble"
	"harborline/internal/identity"
)

func TestRedialsOfColleaguesShareOneRate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const colleagues, seconds = 500, 20
		var r redials
		var dials atomic.Int64
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		for i := range colleagues {
			go func() {
				peer := identity.DeviceID{byte(i), byte(i >> 8)}
				for r.awaitTurn(ctx, peer) == nil {
					dials.Add(1)
					r.note(peer, false, time.Now())
				}
			}()
		}
		<-ctx.Done()
		if again := dials.Load() - colleagues; again > redialBurst+seconds*redialsPerSec || again < seconds*redialsPerSec {
			t.Errorf("%d redials in %d s", again, seconds)
		}
		back := identity.DeviceID{1}
		if r.note(back, true, time.Now()); r.awaitTurn(ctx, back) != nil {
			t.Error("a colleague that has answered still waits its turn")
		}
	})
}
