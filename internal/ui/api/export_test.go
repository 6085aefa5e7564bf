package api

// HandlerWithin is [Handler] with other bounds on memory.
var HandlerWithin = handler
