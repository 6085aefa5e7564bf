// @ts-check
// What the pages use of other people's libraries. build.js bundles it as ../static/libraries.js.
import { StyleModule } from 'style-mod';

export * as Y from 'yjs';
export { fromBase64, toBase64, toHexString } from 'lib0/buffer';
export { insertNewline, standardKeymap } from '@codemirror/commands';
export { EditorSelection, EditorState, StateEffect, StateField } from '@codemirror/state';
export { Decoration, EditorView, WidgetType, keymap } from '@codemirror/view';
export { yCollab, ySyncAnnotation, yUndoManagerKeymap } from 'y-codemirror.next';

// CodeMirror would put its rules in a style element, which the pages' policy forbids. A constructed sheet needs no exception.
const sheet = new CSSStyleSheet();
document.adoptedStyleSheets.push(sheet);
StyleModule.mount = (_, modules) => sheet.replaceSync([modules].flat().map((module) => module.getRules()).join('\n'));
