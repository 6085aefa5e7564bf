// The types of libraries.js, for tsc.
export * from '../libraries/index.js';
export type { StateEffectType, Transaction, TransactionSpec } from '../libraries/node_modules/@codemirror/state';
export type { DecorationSet } from '../libraries/node_modules/@codemirror/view';
