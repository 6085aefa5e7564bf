// @ts-check
// The first run: makes a new person's identity, and offers the other ways to begin.
import { linkThisDevice, recoverHere } from './adopt.js';
import { call, keepForReload } from './api.js';
import { banner, h } from './dom.js';
import { onPhone, opening } from './platform.js';
import { joinSpace } from './spaces.js';
import { applyAutostart, autostartChoice } from './startup.js';
import { passphraseFields, passphraseOf, step } from './steps.js';
import { button, field, input, pasteBox } from './ui.js';
import { beginVisit } from './visit.js';
import { thisDevice } from './words.js';

/** @typedef {(next?: () => unknown) => void} Enter Opens the app, and then calls next. */
/** @typedef {import('./steps.js').Values} Values */

/** The invitation waits there while the recovery code is on show. A source's link never does. */
const invitationKey = 'invitation';

/**
 * @param {Enter} done
 * @param {Values} typed What was in the form, on coming back to it.
 */
export function firstRun(done, typed = { way_in: opening || JSON.parse(sessionStorage.getItem(invitationKey) ?? '""') }) {
  const back = () => firstRun(done, {});
  if (typed.way_in?.startsWith('hlanswer1')) return void linkThisDevice(done, back, typed.way_in);
  const wayIn = Object.assign(pasteBox('way_in', { required: false }), { value: typed.way_in ?? '' });
  step({
    title: 'Welcome',
    body: [
      h('.other-ways',
        !onPhone && button('I am a source', () => beginVisit(back)),
        button(onPhone ? 'I use it on a computer' : 'I use it on another computer', () => linkThisDevice(done, back)),
        !onPhone && button('I lost my computer', () => recoverHere(done, back))),
      h('h2', 'I am new here'),
      field('Invitation', wayIn, 'Paste the message that a colleague sent you. With none yet, give a community peer’s card or leave this empty.'),
      field('Your name', input('name', { required: false, value: typed.name }), 'Colleagues see it. The machines that store your documents never do.'),
      passphraseFields(),
      autostartChoice(),
    ],
    action: 'Continue',
    submit: async (values) => {
      const { name, way_in } = values;
      sessionStorage.removeItem(invitationKey);
      const { for_source, invitation, recovery } = await call('setup/check', { name, way_in });
      if (for_source && onPhone) throw new Error('this link is for a source, and the phone app cannot protect one. Use Harborline on a computer');
      if (for_source) return beginVisit(back, way_in);
      const passphrase = passphraseOf(values);
      keepForReload(invitationKey, way_in);
      keepRecoveryCode(recovery, () => firstRun(done, values), async () => {
        await call('setup/create', { name, way_in, passphrase, recovery });
        sessionStorage.removeItem(invitationKey);
        await applyAutostart(values);
        done(() => invitation && joinSpace(way_in));
      });
    },
  });
}

/**
 * Shows the code, then hides it and asks for parts of it. Only then is the identity made.
 * @param {string} code
 * @param {() => unknown} back
 * @param {() => Promise<void>} kept
 */
function keepRecoveryCode(code, back, kept) {
  const body = code.indexOf('1') + 1;
  const groups = [code.slice(0, body), ...(code.slice(body).match(/.{1,5}/g) ?? [])];
  const asked = [3, groups.length - 2];
  const show = () => step({
    title: 'Your recovery code',
    body: [
      h('p', `If you lose ${thisDevice} or forget its passphrase, this code is the only way back to your work. Write it down or print it, and keep it away from your devices.`),
      h('ol.recovery', groups.map((group) => h('li', group))),
      banner('warn', `Whoever has it can act as you. It is not kept on ${thisDevice}, and is never shown again.`),
      button('Print', () => print()),
    ],
    action: 'I have kept it',
    back,
    submit: check,
  });
  const check = () => step({
    title: 'Check your copy',
    body: [h('p', 'Type two of its groups, from the copy that you made.'), asked.map((i) => field(`Group ${i + 1}`, input(`group${i + 1}`, { autocapitalize: 'off' })))],
    action: 'Finish',
    back: show,
    submit: (values) => {
      const wrong = asked.find((i) => values[`group${i + 1}`].trim().toLowerCase() !== groups[i]);
      if (wrong) throw new Error(`group ${wrong + 1} does not match. Go back and check your copy`);
      return kept();
    },
  });
  show();
}
