// @ts-check
// The page about this device and the person's others. Its tabs are in modules of their own.
import { fill, h } from './dom.js';
import { onPhone } from './platform.js';
import { pages, settingsTabs } from './registry.js';
import { tabs } from './ui.js';

pages.set('settings', (page, signal, key) => {
  const offered = settingsTabs.filter((tab) => !(onPhone && tab.key === 'folders'));
  const chosen = offered.find((tab) => tab.key === key) ?? offered[0];
  const body = h('');
  fill(page, h('header.heading', h('h1', 'Settings')), tabs('Settings', offered.map((tab) => [`#/settings/${tab.key}`, tab.label, tab === chosen])), body);
  chosen.view(body, signal);
});
