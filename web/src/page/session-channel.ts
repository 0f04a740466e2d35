/** Without storage, only a message can tell the other tabs that their session has ended. */
import { accessStorage } from "./storage";

export const SESSION_CHANNEL = accessStorage(() => new BroadcastChannel("mixvote/v1/session"));

/** Announces Finish to tabs without a session too, which a reload leaves with the letter's language. */
export const FINISH_CHANNEL = accessStorage(() => new BroadcastChannel("mixvote/v1/finish"));
