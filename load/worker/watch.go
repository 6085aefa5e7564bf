package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/load/measure"
	"harborline/load/plan"
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// watch compares each version that becomes readable on the device with what
// was written, and notes when it came.
func (m *member) watch(ctx context.Context, l *life, events *client.Events) {
	defer events.Close()
	content := m.writer.content
	var buffer []byte
	for {
		e, added, err := events.NextInto(buffer)
		if cap(added) <= maxKeptBuffer {
			buffer = added
		}
		if err != nil {
			if l.ctx.Err() == nil {
				m.problem(m.id, "follow events", err)
			}
			return
		}
		o := measure.Observation{Kind: measure.Delivery, Peer: m.id, At: m.now(), Received: l.port.Received()}
		if e.Kind == client.EventMissed {
			m.problem(m.id, "follow events", fmt.Errorf("%d were dropped, and count as lost", e.Missed))
		}
		doc, planned := content.DocAt(e.Path)
		// The checker's drill writes documents of its own. Of two that were made at one path, a peer ends one.
		if !planned || e.Deleted {
			continue
		}
		var write plan.WriteID
		scratch := buffers.Get().(*[]byte)
		write, *scratch = content.Identify(doc, added, *scratch)
		buffers.Put(scratch)
		if write == plan.None {
			l.watching.Go(func() { m.readBack(ctx, l, e, doc, o) })
		} else {
			m.delivered(l, e, write, o, measure.Allowance(len(added), len(e.Chunks)))
		}
	}
}

// readBack fetches a version whose event did not carry the chunks of a planned write. It may be
// one that a peer made to settle concurrent writes, and must then repeat one of them whole.
func (m *member) readBack(ctx context.Context, l *life, e client.Event, doc plan.DocID, o measure.Observation) {
	m.reads <- struct{}{}
	defer func() { <-m.reads }()
	whole, err := m.client.ReadAll(ctx, client.Doc{Scope: e.Space + "/" + e.Scope, Resource: e.Resource}, e.Version)
	if err != nil {
		if l.ctx.Err() == nil {
			m.problem(m.id, "read a delivered version", err)
		}
		return
	}
	var allowance int64
	o.Other = measure.Merged
	write := m.writer.content.IdentifyWhole(doc, whole)
	if write != plan.None {
		allowance = measure.Allowance(m.writer.content.AddedSize(write), int(m.plan.Writes[write].Blobs))
	}
	m.delivered(l, e, write, o, allowance)
}

func (m *member) delivered(l *life, e client.Event, write plan.WriteID, o measure.Observation, allowance int64) {
	version, _ := item.ParseID(e.Version) // a garbled ID is still a mismatch
	if write == plan.None {
		m.journal.Mismatch(m.device().ID(), version)
		m.problem(m.id, "compare a delivered version", errors.New("nobody wrote these bytes to "+e.Path))
		return
	}
	o.ID, o.Item, o.Allowed = int32(write), measure.TagOf(version), l.allowed.Add(allowance)
	m.observed.Add(o)
	if !e.Own {
		m.deliveries.Add(1)
	}
	if m.plan.Writes[write].Kind == plan.Preloaded {
		m.lacksMu.Lock()
		defer m.lacksMu.Unlock()
		if m.lacks[write] {
			delete(m.lacks, write)
			m.unloaded.Add(-1)
		}
	}
}
