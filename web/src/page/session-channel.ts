/** Without storage, only a message can tell the other tabs that their session has ended. */
import { accessStorage } from "./storage";

export const SESSION_CHANNEL = accessStorage(() => new BroadcastChannel("mixvote/v1/session"));
