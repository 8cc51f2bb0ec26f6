// DOM helpers. Server data enters the page only as text nodes and attribute values, never as HTML.
'use strict';

// More alerts of one kind would move the other kinds off the first screen.
const MAX_LISTED_ALERT_COUNT = 3;

function getElement(id) {
  return document.getElementById(id);
}

// Returns `content`, a node or text, as a node. A control character or a bidirectional override in
// a file name could imitate another line, so its bytes appear as \xNN, as in the logs.
function convertToNode(content) {
  if (content instanceof Node) return content;
  return new Text(String(content).replace(/[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu,
    (character) => encodeURIComponent(character).toLowerCase().replaceAll('%', '\\x')));
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.map(convertToNode));
  return element;
}

// `key` identifies `element` among its siblings from one refresh to the next.
function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

function getKey(node) {
  return `${node.nodeName} ${node.dataset?.key ?? ''}`;
}

function isInUse(node) {
  return node.contains(document.activeElement) || node.contains(getSelection().anchorNode);
}

function updateNode(node, model) {
  if (node.isEqualNode(model)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = model.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...model.getAttributeNames()])) {
    // The content security policy forbids setting the style attribute itself.
    if (name === 'style') node.style.cssText = model.style.cssText;
    else if (model.hasAttribute(name)) node.setAttribute(name, model.getAttribute(name));
    else node.removeAttribute(name);
  }
  updateChildren(node, [...model.childNodes]);
}

// Makes the children of `parent` equal to `contents`, which are nodes or strings. Existing nodes
// are reused, because replacing or moving one ends a selection, the focus and a click in progress.
function updateChildren(parent, contents) {
  const unusedNodesByKey = new Map();
  for (const node of [...parent.childNodes].reverse()) {
    if (!unusedNodesByKey.has(getKey(node))) unusedNodesByKey.set(getKey(node), []);
    unusedNodesByKey.get(getKey(node)).push(node);
  }
  const nodes = contents.map((content) => {
    const model = convertToNode(content);
    const node = unusedNodesByKey.get(getKey(model))?.pop();
    if (node) updateNode(node, model);
    return node ?? model;
  });
  for (const node of [...unusedNodesByKey.values()].flat()) node.remove();

  let nextNode = parent.firstChild;
  for (const node of nodes) {
    if (node === nextNode) {
      nextNode = node.nextSibling;
    } else if (node.parentNode === parent && isInUse(node)) {
      // The nodes in between are inserted again later.
      while (nextNode !== node) {
        nextNode = nextNode.nextSibling;
        nextNode.previousSibling.remove();
      }
      nextNode = node.nextSibling;
    } else {
      parent.insertBefore(node, nextNode);
    }
  }
}

function renderContent(id, ...contents) {
  updateChildren(getElement(id), contents);
}

// Shows `contents` in the element `id`, or hides it if there are none.
function renderOptionalContent(id, ...contents) {
  getElement(id).hidden = contents.length === 0;
  renderContent(id, ...contents);
}

// Shows the first alerts, and for the others the text of `describeRest(count)`.
function renderAlertList(id, alerts, describeRest) {
  const restCount = alerts.length - MAX_LISTED_ALERT_COUNT;
  renderContent(id, ...alerts.slice(0, MAX_LISTED_ALERT_COUNT),
    ...(restCount > 0 ? [createElement('p', 'alert bad', describeRest(restCount))] : []));
}

// The URL's fragment selects a job, so main.js scrolls to the section instead.
function createSectionLink(id, text) {
  const link = Object.assign(createElement('a', '', text), {href: ''});
  link.dataset.section = id;
  return link;
}

// Each column is {heading, getContent, className}; `getRowKey` identifies an entry's row.
function createRows(columns, entries, getRowKey, selectedEntry) {
  const createCell = ({heading, getContent, className = ''}, entry) => {
    const content = getContent(entry) ?? '';
    const cell = createElement('td', className, ...(content === '' ? [] : [content]));
    cell.dataset.heading = heading;
    return cell;
  };
  return [
    createElement('tr', 'headings', ...columns.map(({heading}) => createElement('th', '', heading))),
    ...entries.map((entry) => {
      const row = createElement('tr', '', ...columns.map((column) => createCell(column, entry)));
      if (entry === selectedEntry) row.setAttribute('aria-current', 'true');
      return setKey(row, getRowKey(entry));
    })];
}

function renderTable(id, columns, entries, getRowKey, selectedEntry) {
  renderContent(id, ...createRows(columns, entries, getRowKey, selectedEntry));
}
