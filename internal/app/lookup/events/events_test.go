package events

import (
	"testing"

	"harborline/client"
	"harborline/internal/app/local/metrics"
	"harborline/internal/authority"
	"harborline/internal/identity"
)

func TestASlowWatcherIsToldWhatItMissed(t *testing.T) {
	s := &Service{Device: identity.NewDevice(identity.NewRecovery()), Counters: metrics.New(), Watchers: new(Watchers)}
	s.Holder = func(authority.SpaceID) *Service { return s }
	w, err := s.Watch(client.WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	for range maxQueuedEvents + 7 {
		s.Watchers.Publish(Happening{Kind: client.EventNotice})
	}
	for i := range maxQueuedEvents {
		if e, _ := w.Poll(); e.Kind != client.EventNotice {
			t.Fatalf("event %d is %+v", i, e)
		}
	}
	s.Watchers.Publish(Happening{Kind: client.EventName})
	if e, _ := w.Poll(); e.Kind != client.EventMissed || e.Missed != 7 {
		t.Fatalf("in place of the gap comes %+v", e)
	}
	if e, _ := w.Poll(); e.Kind != client.EventName {
		t.Fatalf("after the gap comes %+v", e)
	}
	if e, more := w.Poll(); more {
		t.Fatalf("at the end comes %+v", e)
	}
}
