package schema

// SocketName is the name of the API's socket inside a home.
const SocketName = "api.sock"
