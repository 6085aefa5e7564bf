package peer

import (
	"testing"

	"harborline/client"
)

func TestASlowWatcherIsToldWhatItMissed(t *testing.T) {
	dir := t.TempDir()
	if _, err := Init(dir, InitOptions{NoSync: true}); err != nil {
		t.Fatal(err)
	}
	p, err := Start(t.Context(), Config{Home: dir, Listen: Off})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	w, err := p.Watch(client.WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	for range maxQueuedEvents + 7 {
		p.watchers.publish(happening{kind: client.EventNotice})
	}
	for i := range maxQueuedEvents {
		if e, _ := w.Poll(); e.Kind != client.EventNotice {
			t.Fatalf("event %d is %+v", i, e)
		}
	}
	p.watchers.publish(happening{kind: client.EventName})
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
