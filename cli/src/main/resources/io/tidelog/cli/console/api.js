// Calls the console's API. The token travels in a header, which another site cannot make a browser send.

const TOKEN_KEY = 'token';
const TIMEOUT_MS = 15_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? '';
export const setToken = token => sessionStorage.setItem(TOKEN_KEY, token);

/** Returns the parsed response. A call with a `body` is a POST. A rejection has the HTTP `status`, if any. */
export async function callApi(path, body, token = getToken()) {
  const response = await fetch(`api/${path}`, {
    method: body ? 'POST' : 'GET',
    headers: {...(token && {Authorization: `Bearer ${token}`}), ...(body && {'Content-Type': 'application/json'})},
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (!response.ok) throw Object.assign(new Error((await response.text()).trim()), {status: response.status});
  return response.json();
}
