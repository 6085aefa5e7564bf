// The build copies wasm_exec.js from the Go that compiles the peer.
declare class Go {
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}
