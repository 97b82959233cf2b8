// Strings become text nodes, never markup, so row values and refusal messages stay text.

export function getElement(id) {
  return document.getElementById(id);
}

export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** Sets an element's content. Unchanged nodes are kept, so a refresh does not disturb focus, selection or a click. */
export function setContent(id, ...children) {
  patchChildren(getElement(id), createElement('div', {}, ...children));
}

function patchChildren(target, source) {
  const oldNodes = [...target.childNodes];
  const newNodes = [...source.childNodes];
  newNodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) target.append(node);
    else if (oldNode.cloneNode().isEqualNode(node.cloneNode())) patchChildren(oldNode, node);
    else oldNode.replaceWith(node);
  });
  for (const node of oldNodes.slice(newNodes.length)) node.remove();
}

export function createBadge(text, severity) {
  return createElement('span', { class: `badge ${severity}` }, text);
}

export function createNote(text) {
  return createElement('p', { class: 'muted' }, text);
}

export function createError(text) {
  return createElement('p', { class: 'message bad' }, text);
}

export function createFigure(label, value, note, severity = '') {
  return createElement(
    'section',
    {},
    createElement('div', { class: 'muted' }, label),
    createElement('div', { class: `figure-value ${severity}` }, value),
    createElement('div', { class: 'muted' }, note),
  );
}

/** Each column is [heading, function from a row to the cell's content, optional class name]. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const headings = columns.map(([heading, , className = '']) => createElement('th', { class: className }, heading));
  const createRow = (row) =>
    createElement(
      'tr',
      {},
      ...columns.map(([, getContent, className = '']) => createElement('td', { class: className }, getContent(row))),
    );
  return createElement(
    'table',
    {},
    createElement('thead', {}, createElement('tr', {}, ...headings)),
    createElement('tbody', {}, ...rows.map(createRow)),
  );
}
