// @ts-check
// A source's side. Their peer lives in memory, and these pages put nothing that they send or read in the browser's storage.
import { call, upload } from './api.js';
import { withConsent } from './consent.js';
import { conversation, safetyCode } from './conversation.js';
import { banner, empty, fill, h, named } from './dom.js';
import { download } from './files.js';
import { showAlone, step } from './steps.js';
import { sleep } from './store.js';
import { button, checkbox, dialog, field, input, pasteBox, report, toast } from './ui.js';
import { unfinished } from './unfinished.js';
import { count, explain } from './words.js';

/** @typedef {{code?: string, space?: string, delay?: string, failure?: object, safety_code?: string, unsaved: number}} Visit */

const pollEvery = 700;

const forget = () => unfinished().forEach((message) => message.discard());

/**
 * Asks for the link and the way to connect, and then goes to the visit's own address.
 * @param {() => unknown} back
 */
export function beginVisit(back, link = '') {
  const route = (/** @type {string} */ value, /** @type {string} */ label, /** @type {string} */ help) => checkbox(label, { type: 'radio', name: 'route', value, required: true }, help);
  step({
    title: 'Send to a reporter',
    body: [
      h('p', 'Harborline keeps nothing on this computer, and the reporter does not learn your name. Your browser’s history will show that Harborline was opened, unless you clear it.'),
      field('The reporter’s link', Object.assign(pasteBox('link'), { value: link })),
      h('details', h('summary', 'I have been here before'), field('Your code', input('code', { required: false, autocapitalize: 'off' }), 'The six words that you were shown. If you have lost the link, give any community peer’s address in its place.')),
      h('fieldset', h('legend', 'How to connect'),
        route('proxy', 'Through Tor or another proxy', 'It must be running already. If it is down, nothing is sent.'),
        field('The proxy’s address', input('proxy', { value: '127.0.0.1:9050', required: false }), 'Tor Browser uses 127.0.0.1:9150.'),
        route('direct', 'Directly', 'The machines that relay your files see this computer’s internet address.')),
    ],
    action: 'Connect',
    back,
    submit: ({ link, code, route, proxy }) => call('source/begin', { link, code, ...(route === 'direct' ? { direct: true } : { proxy }) }).then(goTo),
  });
}

/** @param {{url: string}} address */
function goTo({ url }) {
  sessionStorage.clear();
  location.replace(url);
}

/** Shows the visit until the source leaves. */
export async function visitPage() {
  const [code, standing, talk, safety] = [h(''), h('', { role: 'status' }), h(''), h('')];
  const [left, closed] = [new AbortController(), new AbortController()];
  /** @type {Visit} */
  let visit = { unsaved: 0 };
  let [reload, uploading] = [() => {}, 0];
  const unsent = () => visit.unsaved + uploading + unfinished().length > 0;

  async function leave() {
    visit = await call('stage');
    const body = h('p', 'Some of what you sent has not left this computer, and would be lost. Wait until everything says Sent.');
    if (unsent() && !(await dialog({ title: 'Leave already?', body, action: 'Leave and lose it', danger: true }))) return;
    await call('quit');
    end();
  }

  function end(why = 'Harborline has stopped, and has kept nothing of your visit.') {
    left.abort();
    forget();
    sessionStorage.clear();
    showAlone(empty('You have left', why, 'Close this tab, and clear the browser’s history if someone else may look at it.'));
  }

  /** @param {File[]} files */
  async function sendFiles(files) {
    uploading++;
    for (const file of files) await sendFile(/** @type {string} */ (visit.space), file).catch((error) => report(new Error(`${file.name}: ${explain(error)}`)));
    uploading--;
  }

  addEventListener('beforeunload', (event) => unsent() && event.preventDefault(), { signal: left.signal });
  showAlone(h('header.heading', h('h1', 'You and the reporter'), button('Leave', leave)), code, standing, talk, safety);
  for (let shown = {}; !left.signal.aborted; await sleep(pollEvery)) {
    const before = /** @type {Visit} */ (shown);
    try {
      shown = visit = await call('stage');
    } catch {
      if (!left.signal.aborted) end(unsent() ? 'Harborline has stopped before everything was sent. Come back with your code, and send it again.' : undefined);
      return;
    }
    if (visit.code && !before.code) fill(code, codeCard(visit.code, () => fill(code)));
    if (visit.safety_code && !before.safety_code) fill(safety, h('details', h('summary', 'Safety code'), safetyCode(visit.safety_code, 'the reporter')));
    if (visit.failure) {
      closed.abort();
      forget();
      for (const el of [code, talk, safety]) fill(el);
    } else if (visit.space && !before.space) reload = conversation(talk, AbortSignal.any([left.signal, closed.signal]), { scope: visit.space, other: 'The reporter', sendFiles, download: saveHere });
    if (JSON.stringify(visit) !== JSON.stringify(before)) fill(standing, describe(visit));
    reload();
  }
}

/** @param {Visit} visit */
function describe({ space, delay, failure, unsaved }) {
  if (failure) return banner('bad', explain(failure), button('Start again', () => call('source/back').then(goTo)));
  if (space) return unsaved > 0 && banner('warn', `${count(unsaved, 'item has', 'items have')} not left this computer yet. Keep this page open.`);
  return banner('note', delay ? `Waiting: ${delay}. You can keep this page open, or leave and come back with the link, and your code if you have one.` : 'Reaching the reporter…');
}

/**
 * @param {string} code
 * @param {() => unknown} hide
 */
const codeCard = (code, hide) => h('section.card', h('h2', 'Your code'), h('p.passcode', code),
  h('p', 'Learn it if you want to read replies later. Whoever has it can read all that you send and receive, and once you have left nobody can give it to you again.'), button('Hide it', hide));

/**
 * The peer gives a source's file a free name, and sends a cleaned copy.
 * @param {string} scope
 * @param {File} file
 */
const sendFile = (scope, file) => withConsent((consent) => {
  const bar = h('progress');
  const shown = toast([h('span', 'Preparing ', named(file.name)), bar], { stay: true });
  return upload({ scope, path: file.name, replace: true, ...consent }, file, (part) => (bar.value = part || 0)).finally(() => shown.remove());
});

/** @param {{path: string}} file */
const saveHere = (file) => dialog({
  title: ['Save ', named(file.path), ' on this computer?'],
  body: h('p', 'It stays here after you leave, and in the browser’s list of downloads.'),
  action: 'Save it',
  submit: () => download(file),
});
