package org.zinnia.tierlog.protocol;
public final class T { static final String OFF=System.getProperty("off",""); public static boolean on(char c){return OFF.indexOf(c)<0;} }
