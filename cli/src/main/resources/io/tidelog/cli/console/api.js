// Calls the console's API. The token travels in a header, which another site cannot make a browser send.

const TOKEN_KEY = 'token';
const TIMEOUT_MS = 15_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? '';
export const setToken = token => sessionStorage.setItem(TOKEN_KEY, token);

const createError = (message, status) => Object.assign(new Error(message), {status});

/** Returns the parsed response. A call with a `body` is a POST. A rejection has the HTTP `status`, if any. */
export async function callApi(path, body, token = getToken()) {
  if (/[^ -~]/.test(token)) throw createError('The token is wrong: it has characters outside printable ASCII.', 401);
  let response, text;
  try {
    response = await fetch(`api/${path}`, {
      method: body ? 'POST' : 'GET',
      headers: {...(token && {Authorization: `Bearer ${token}`}), ...(body && {'Content-Type': 'application/json'})},
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    text = await response.text();
  } catch {
    throw createError(`The controller at ${location.host} does not answer. Every controller serves the console.`);
  }
  if (!response.ok) throw createError(text.trim(), response.status);
  return JSON.parse(text);
}
