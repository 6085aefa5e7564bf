package replicate

import "harborline/internal/sync/store"

func (e *entry) refs() []store.Ref { return []store.Ref{e.ref} }
