// This browser's requests whose end it hasn't seen. A restore can lose one that is still pending at the gateway.

const PREFIX = "tpay-unsettled";

/** @type {(path: string, body: object) => void} */
export const remember = (path, body) =>
  localStorage.setItem(
    PREFIX + path,
    JSON.stringify({ ...body, id: path.split("/").at(-1), created_at: new Date().toISOString() }),
  );

/** @param {string} path */
export const forget = (path) => localStorage.removeItem(PREFIX + path);

/** Each is its body, with its id and time. @type {<T>(list: string) => T[]} */
export const unsettledIn = (list) =>
  Object.entries(localStorage)
    .filter(([item]) => item.startsWith(`${PREFIX}${list}/`))
    .map(([, sent]) => JSON.parse(sent));
