// @ts-check
// Asks before a write that the peer holds back, because it would reach new readers or carry metadata out.
import { banner, h, named } from './dom.js';
import { checkbox, dialog, toast } from './ui.js';

/**
 * @typedef {{kind: string, field: string, value: string, path?: string}} Warning
 * @typedef {{anyone?: boolean, readers?: string[], warnings?: Warning[], removed?: Warning[], version?: string, question?: string}} Disclosure
 * @typedef {{confirmed?: boolean, keep_metadata?: boolean, answers?: string}} Consent
 * @typedef {{removed?: Warning[], takedown?: {scope: string, path: string, withdrawn: boolean, confirmed: boolean}, documents?: Effects[]}} Effects
 */

/** @type {Record<string, string>} */
const warningWords = {
  author: 'Names a person',
  location: 'Gives a place',
  unchecked: 'Could not be checked',
  hidden: 'Holds hidden content',
  device: 'Names a device or program',
  time: 'Gives a time',
  detail: 'Describes itself',
};

/** @param {Warning[]} warnings */
const warningList = (warnings) => h('ul.warnings', warnings.map((w) => h('li', h('strong', warningWords[w.kind] ?? w.kind, ': '), named(w.value), h('small', w.path && [named(w.path), ': '], named(w.field)))));

/**
 * The part of a form that says what a cleaned copy leaves out and what stays. Its field keep_metadata asks for the original.
 * @param {Warning[]} staying
 * @param {Warning[]} removed
 */
export const metadataFields = (staying, removed) => [
  removed.length > 0 && [
    h('p', 'A cleaned copy goes out, without these. Your own file stays as it is.'),
    warningList(removed),
    checkbox('Use the original instead, with all of that in it', { name: 'keep_metadata' }),
  ],
  staying.length > 0 && [banner('warn', h('strong', 'The file may give away more than its words.')), warningList(staying)],
];

/** @param {Effects} effects */
function tell({ removed = [], takedown, documents = [] }) {
  documents.forEach(tell);
  if (removed.length > 0) toast(`A cleaned copy was written, without ${removed.length === 1 ? 'one hidden detail' : `${removed.length} hidden details`} of the original.`);
  if (takedown?.withdrawn) toast(['Its public copy ', named(takedown.path), takedown.confirmed ? ' is withdrawn.' : ' is withdrawn as soon as the hosts hear of it.']);
  else if (takedown?.scope === '') toast([named(takedown.path), ' was published in the space that it was moved from. That copy comes down when someone who is in both spaces is next online.']);
  else if (takedown) toast(['Its public copy ', named(takedown.path), ' is still up. It comes down when an admin of the space is next online.']);
}

/**
 * Runs a write. If the peer holds it back, asks the user and runs it again. Resolves to nothing if they decline.
 * @template {Effects} T
 * @param {(consent: Consent, examined?: string) => Promise<T>} write The second time it is told the version that the user was asked about.
 * @returns {Promise<T | undefined>}
 */
export async function withConsent(write) {
  const done = await write({}).catch((/** @type {{disclosure?: Disclosure}} */ error) => {
    if (!error.disclosure) throw error;
    const { anyone, readers = [], warnings = [], removed = [], version, question } = error.disclosure;
    return dialog({
      title: anyone ? 'Make it public?' : readers.length > 0 ? 'Show it to more people?' : 'Send it all the same?',
      action: anyone ? 'Make it public' : 'Go ahead',
      danger: true,
      body: [
        anyone && h('p', 'Anyone with its link will be able to read it.'),
        readers.length > 0 && [h('p', 'These people cannot read it now, and will be able to:'), h('ul.warnings', readers.map((name) => h('li', named(name))))],
        metadataFields(warnings, removed),
      ],
      submit: (form) => write({ confirmed: true, answers: question, keep_metadata: 'keep_metadata' in form }, version),
    });
  });
  if (done) tell(done);
  return done;
}
