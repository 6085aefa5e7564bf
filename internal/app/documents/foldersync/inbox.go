package foldersync

import (
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/sync/item"
)

// mail is what has happened since a folder last looked.
type mail struct {
	// hints are names that may have changed on disk. They are only hints: what
	// is true is found by looking.
	hints set[string]
	// news are documents that may have changed.
	news set[item.ResourceID]
	// retry is set if what failed may now work.
	retry bool
	// calls run on the folder's goroutine.
	calls []func()
}

func (m *mail) hint(name string) {
	if m.hints == nil {
		m.hints = set[string]{}
	}
	if len(m.hints) >= maxHints {
		name = top
	}
	m.hints.add(name)
}

func (m *mail) tell(resource item.ResourceID) {
	if m.news == nil {
		m.news = set[item.ResourceID]{}
	}
	m.news.add(resource)
}

// inbox collects mail from any goroutine, and never makes it wait.
type inbox struct {
	mu   sync.Mutex
	mail mail
	// hinted is when the oldest waiting hint came.
	hinted time.Time
	wake   await.Bell
}

func (b *inbox) post(write func(*mail)) {
	b.mu.Lock()
	if write(&b.mail); b.hinted.IsZero() && len(b.mail.hints) > 0 {
		b.hinted = time.Now()
	}
	b.mu.Unlock()
	b.wake.Ring()
}

// take empties the inbox, after a moment for the rest of a save's events to come.
func (b *inbox) take() mail {
	b.mu.Lock()
	hinted := b.hinted
	b.mu.Unlock()
	if !hinted.IsZero() {
		time.Sleep(gather - time.Since(hinted))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	m := b.mail
	b.mail, b.hinted = mail{}, time.Time{}
	return m
}

// busy reports whether there is mail that may change a file or a document.
func (b *inbox) busy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.mail.hints)+len(b.mail.news) > 0
}
